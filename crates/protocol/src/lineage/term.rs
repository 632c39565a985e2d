//! A Raft term is `sequence << 32 | history id`, or a bare sequence if it is below 2^32.
//!
//! The sequence counts elections. The random history id changes wherever the log may have lost its
//! continuation, so that two histories of one epoch share no later term. Release 0.2.0 knows only
//! bare sequences. See journal/design/log/random-terms.md.

use crate::Term;

const HISTORY_ID_BITS: u32 = 32;

/// Returns the number of elections that `term` stands for.
pub fn get_term_sequence(term: Term) -> u64 {
    find_history_id(term).map_or(term.0, |_| term.0 >> HISTORY_ID_BITS)
}

/// Returns the history id of `term`, unless it is a bare sequence.
pub fn find_history_id(term: Term) -> Option<u32> {
    (term.0 >> HISTORY_ID_BITS != 0).then_some(term.0 as u32)
}

/// Returns the term `election_count` elections after `term`, with any `new_history_id` for its own.
pub fn advance_term(term: Term, election_count: u64, new_history_id: Option<u32>) -> Term {
    let sequence = get_term_sequence(term) + election_count;
    let history_id = new_history_id.or(find_history_id(term));
    Term(history_id.map_or(sequence, |id| sequence << HISTORY_ID_BITS | u64::from(id)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_increase_with_their_sequence_whatever_the_history_id() {
        let mut term = Term(0);
        for (sequence, new_id, expected_id) in [
            (1, None, None),
            (2, Some(u32::MAX), Some(u32::MAX)),
            (3, None, Some(u32::MAX)),
            (4, Some(0), Some(0)),
        ] {
            let next_term = advance_term(term, 1, new_id);
            assert!(next_term > term);
            term = next_term;
            assert_eq!((get_term_sequence(term), find_history_id(term)), (sequence, expected_id));
        }
    }
}
