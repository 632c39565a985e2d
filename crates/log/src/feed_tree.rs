//! Arranges the members of each feed in a binary tree. It is soft state of the leader: a wrong tree
//! costs only time, because a member whose parent is silent subscribes to a replica.
//!
//! See `journal/design/log/feeds.md`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use surgepage_protocol::control::feed::{FeedParent, JoinFeed};

/// How many members the replicas serve, and how many each member does.
const FANOUT: usize = 2;

/// The limit on the members of all feeds. Further ones subscribe to a replica.
const MAX_MEMBER_COUNT: usize = 4096;

const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// For this long after a member has reported its parent, its own lag is not its fault.
const RECOVERY_TIME: Duration = Duration::from_secs(1);

/// How long a member that was reported has no children, and one that has reported
/// [`MAX_REPORT_COUNT`] parents no parent.
const PENALTY_TIME: Duration = Duration::from_secs(10);
const MAX_REPORT_COUNT: u32 = 3;

/// How many of the latter use a replica. With more, the cause is not their own link.
const MAX_ISOLATED_COUNT: usize = 2;

#[derive(Default)]
struct Member {
    address: Option<SocketAddr>,
    join_time: Duration,
    /// It is a leaf before this time.
    penalty_end: Duration,
    /// When it last reported its parent.
    report_time: Option<Duration>,
    /// The number of its reports that were less than [`PENALTY_TIME`] apart.
    report_count: u32,
}

#[derive(Default)]
struct FeedTree {
    members: BTreeMap<u32, Member>,
    /// The members that may have children, in the order of a heap. `leaves` continues that order.
    relays: Vec<u32>,
    leaves: Vec<u32>,
    /// The leaves that use a replica, because they have reported every parent.
    isolated_members: Vec<u32>,
}

/// The trees of all feeds.
#[derive(Default)]
pub struct FeedTrees {
    trees: BTreeMap<u32, FeedTree>,
    next_expiry_time: Duration,
}

impl FeedTrees {
    /// Returns the parent of the member that has sent `request` at the time `now`.
    pub fn join_feed(&mut self, now: Duration, request: &JoinFeed) -> Option<FeedParent> {
        if now >= self.next_expiry_time {
            self.next_expiry_time = now + SILENCE_TIMEOUT / 10;
            self.trees.values_mut().for_each(|tree| tree.remove_silent_members(now));
            self.trees.retain(|_, tree| !tree.members.is_empty());
        }
        let is_member = |tree: &FeedTree| tree.members.contains_key(&request.member);
        if !self.trees.get(&request.feed).is_some_and(is_member)
            && self.trees.values().map(|tree| tree.members.len()).sum::<usize>() >= MAX_MEMBER_COUNT
        {
            return None;
        }
        self.trees.entry(request.feed).or_default().join_tree(now, request)
    }
}

impl FeedTree {
    fn join_tree(&mut self, now: Duration, request: &JoinFeed) -> Option<FeedParent> {
        let member = self.members.entry(request.member).or_default();
        (member.address, member.join_time) = (request.address, now);
        if member.report_time.is_none_or(|time| now >= time + PENALTY_TIME) {
            member.report_count = 0;
        }
        let reported_id = request.failed_parent.filter(|_| member.report_count < MAX_REPORT_COUNT);
        if request.failed_parent.is_some() {
            member.report_time = Some(now);
            member.report_count = MAX_REPORT_COUNT.min(member.report_count + 1);
        }
        // Its own link or firewall is the likelier cause.
        let is_suspect = member.report_count == MAX_REPORT_COUNT;
        remove_id(&mut self.isolated_members, request.member);
        let is_isolated = is_suspect && self.isolated_members.len() < MAX_ISOLATED_COUNT;
        self.isolated_members.extend(is_isolated.then_some(request.member));
        if let Some(id) = reported_id
            && let Some(parent) = self.members.get_mut(&id)
            && parent.report_time.is_none_or(|time| now >= time + RECOVERY_TIME)
        {
            parent.penalty_end = now + PENALTY_TIME;
            self.set_role(id, false);
        }
        // After many reports, the relays are too few for the leaves.
        let parent_index = loop {
            let member = &self.members[&request.member];
            let is_relay = member.address.is_some() && now >= member.penalty_end && !is_isolated;
            let index = self.set_role(request.member, is_relay);
            let parent_index = (index / FANOUT).checked_sub(1).filter(|_| !is_isolated)?;
            if parent_index < self.relays.len() || !self.end_earliest_penalty(now) {
                break parent_index;
            }
        };
        let id = *self.relays.get(parent_index)?;
        let depth = (parent_index + FANOUT).ilog(FANOUT) - 1;
        Some(FeedParent { member: id, address: self.members[&id].address?, depth })
    }

    /// Ends the earliest penalty, unless it is the only one. Returns whether that has added a relay.
    fn end_earliest_penalty(&mut self, now: Duration) -> bool {
        let mut candidates = Vec::from_iter(self.members.iter_mut().filter(|(id, member)| {
            member.penalty_end > now
                && member.address.is_some()
                && !self.isolated_members.contains(id)
        }));
        candidates.sort_by_key(|(_, member)| member.penalty_end);
        let [(id, member), _, ..] = &mut candidates[..] else { return false };
        member.penalty_end = now;
        let id = **id;
        self.set_role(id, true);
        true
    }

    /// Returns the member's index in the heap. The last member of a list takes a vacated index, so
    /// every other relay keeps its parent.
    fn set_role(&mut self, id: u32, is_relay: bool) -> usize {
        let (list, other_list) = match is_relay {
            true => (&mut self.relays, &mut self.leaves),
            false => (&mut self.leaves, &mut self.relays),
        };
        let index = list.iter().position(|member| *member == id).unwrap_or_else(|| {
            remove_id(other_list, id);
            list.push(id);
            list.len() - 1
        });
        if is_relay { index } else { self.relays.len() + index }
    }

    fn remove_silent_members(&mut self, now: Duration) {
        let is_silent = |_: &u32, member: &mut Member| now >= member.join_time + SILENCE_TIMEOUT;
        for (id, _) in self.members.extract_if(.., is_silent) {
            remove_id(&mut self.relays, id);
            remove_id(&mut self.leaves, id);
            remove_id(&mut self.isolated_members, id);
        }
    }
}

fn remove_id(list: &mut Vec<u32>, id: u32) {
    if let Some(index) = list.iter().position(|member| *member == id) {
        list.swap_remove(index);
    }
}

#[cfg(test)]
mod tests {
    use surgepage_protocol::control::feed::JOIN_INTERVAL;

    use super::*;

    type Parents = BTreeMap<u32, Option<FeedParent>>;

    #[derive(Default)]
    struct Leader {
        trees: FeedTrees,
        now: Duration,
    }

    impl Leader {
        /// Members from 1,000 on have no address.
        fn join_feed(&mut self, member: u32, failed_parent: Option<u32>) -> Option<FeedParent> {
            let address = (member < 1000).then(|| ([10, 0, 0, 1], member as u16).into());
            self.trees.join_feed(self.now, &JoinFeed { feed: 1, member, address, failed_parent })
        }

        /// Lets `members` join for `duration`, and returns their last parents.
        fn run_rounds(&mut self, members: &[u32], duration: Duration) -> Parents {
            let (end, mut parents) = (self.now + duration, Parents::new());
            while self.now <= end {
                parents = members.iter().map(|&id| (id, self.join_feed(id, None))).collect();
                self.now += JOIN_INTERVAL;
            }
            parents
        }
    }

    fn count_children(parents: &Parents, id: Option<u32>) -> usize {
        parents.values().filter(|parent| parent.map(|parent| parent.member) == id).count()
    }

    fn check_tree(parents: &Parents, max_depth: u32) {
        assert_eq!(count_children(parents, None), FANOUT);
        for (id, parent) in parents {
            assert!(count_children(parents, Some(*id)) <= FANOUT);
            if let Some(FeedParent { member, depth, .. }) = *parent {
                // This also excludes a cycle, and a parent that has left.
                assert_eq!(parents[&member].map_or(0, |parent| parent.depth + 1), depth);
                assert!(depth < max_depth);
            }
        }
    }

    #[test]
    fn tree_stays_balanced_while_members_leave_and_join() {
        let (mut leader, mut members) = (Leader::default(), Vec::from_iter(0..47));
        let mut random = fastrand::Rng::with_seed(1);
        for new_member in 47..200 {
            check_tree(&leader.run_rounds(&members, 2 * SILENCE_TIMEOUT), 4);
            members[random.usize(..47)] = new_member;
        }
    }

    #[test]
    fn members_without_an_address_are_leaves() {
        let (mut leader, members) = (Leader::default(), Vec::from_iter((1000..1010).chain(0..8)));
        let parents = leader.run_rounds(&members, JOIN_INTERVAL);
        check_tree(&parents, 3);
        assert!((1000..1010).all(|id| count_children(&parents, Some(id)) == 0));
    }

    #[test]
    fn reported_parent_is_replaced_at_once_and_few_members_move() {
        let (mut leader, members) = (Leader::default(), Vec::from_iter(0..47));
        let old_parents = leader.run_rounds(&members, JOIN_INTERVAL);
        assert_eq!(old_parents[&2].unwrap().member, 0);
        assert_eq!(leader.join_feed(2, Some(0)).unwrap().member, 46);
        // Member 2 lagged only because its parent did.
        assert_eq!(leader.join_feed(6, Some(2)).unwrap().member, 2);
        let parents = leader.run_rounds(&members, PENALTY_TIME / 2);
        check_tree(&parents, 4);
        assert_eq!(count_children(&parents, Some(0)), 0);
        let moved = members.iter().filter(|id| parents[id] != old_parents[id]);
        assert_eq!(Vec::from_iter(moved.copied()), [0, 2, 3, 46]);
    }

    #[test]
    fn member_that_reports_every_parent_uses_a_replica_for_a_while() {
        let (mut leader, members) = (Leader::default(), Vec::from_iter(0..47));
        let mut parent = leader.run_rounds(&members, JOIN_INTERVAL)[&20];
        for _ in 0..MAX_REPORT_COUNT {
            parent = leader.join_feed(20, Some(parent.unwrap().member));
        }
        assert_eq!(parent, None);
        let parents = leader.run_rounds(&members, PENALTY_TIME / 2);
        assert_eq!((parents[&20], count_children(&parents, Some(20))), (None, 0));
        check_tree(&leader.run_rounds(&members, PENALTY_TIME), 4);
    }

    #[test]
    fn replicas_serve_at_most_four_members_although_all_report_their_parents() {
        let (mut leader, members) = (Leader::default(), Vec::from_iter(0..48));
        let mut parents = leader.run_rounds(&members, JOIN_INTERVAL);
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            for &id in &members {
                let failed_parent = parents[&id].filter(|_| random.u8(..50) == 0);
                leader.join_feed(id, failed_parent.map(|parent| parent.member));
            }
            parents = leader.run_rounds(&members, JOIN_INTERVAL);
            let count = count_children(&parents, None);
            assert!(count <= FANOUT + MAX_ISOLATED_COUNT, "{count} members at {:?}", leader.now);
        }
    }

    #[test]
    fn members_past_the_limit_use_a_replica() {
        let (mut leader, members) = (Leader::default(), 0..MAX_MEMBER_COUNT as u32);
        leader.run_rounds(&Vec::from_iter(members), Duration::ZERO);
        assert!(leader.join_feed(900, None).is_some());
        leader.join_feed(u32::MAX, None);
        assert_eq!(leader.trees.trees[&1].members.len(), MAX_MEMBER_COUNT);
    }
}
