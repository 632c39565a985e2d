//! Lets a root process use files with the rights of another account.
//!
//! In a directory that the account can write, any name can become a link between a check and a use.
//! With the account's rights, such a link reaches nothing that the account could not reach itself.
//! The rights belong to a thread, and a new thread inherits them. Until [`restrict_thread`], the
//! other functions change nothing.

use std::io;
use std::sync::OnceLock;

use nix::unistd::{Gid, Uid, setfsgid, setfsuid};
use rustix::process::{getgroups, parent_process_death_signal, set_parent_process_death_signal};
use rustix::thread::set_thread_groups;

struct Credentials {
    user: Uid,
    group: Gid,
    supplementary_groups: Vec<rustix::process::Gid>,
}

struct Accounts {
    process: Credentials,
    restricted: Credentials,
}

static ACCOUNTS: OnceLock<Accounts> = OnceLock::new();

impl Credentials {
    fn read_from_thread() -> io::Result<Self> {
        // An invalid id changes nothing, and returns the current one.
        let (user, group) = (setfsuid(u32::MAX.into()), setfsgid(u32::MAX.into()));
        Ok(Self { user, group, supplementary_groups: getgroups()? })
    }

    fn apply_to_thread(&self) -> io::Result<()> {
        // The kernel clears this signal when the ids change.
        let death_signal = parent_process_death_signal()?;
        if getgroups()? != self.supplementary_groups {
            set_thread_groups(&self.supplementary_groups)?;
        }
        setfsgid(self.group);
        setfsuid(self.user);
        set_parent_process_death_signal(death_signal)?;
        let Self { user, group, .. } = Self::read_from_thread()?;
        if (user, group) != (self.user, self.group) {
            return Err(io::Error::other(format!("cannot use files as user {}", self.user)));
        }
        Ok(())
    }

    fn run_action<T>(&self, action: impl FnOnce() -> T) -> T {
        let _previous = RestoreGuard(Self::read_from_thread().expect(SWITCH_INVARIANT));
        self.apply_to_thread().expect(SWITCH_INVARIANT);
        action()
    }
}

const SWITCH_INVARIANT: &str = "the process keeps the capabilities with which it first switched";

struct RestoreGuard(Credentials);

impl Drop for RestoreGuard {
    fn drop(&mut self) {
        self.0.apply_to_thread().expect(SWITCH_INVARIANT);
    }
}

/// Makes this thread use files as `user_id` and `group_id`. A process has one such account.
pub fn restrict_thread(user_id: u32, group_id: u32) -> io::Result<()> {
    let (user, group) = (user_id.into(), group_id.into());
    let restricted = Credentials { user, group, supplementary_groups: Vec::new() };
    let process = Credentials::read_from_thread()?;
    ACCOUNTS.get_or_init(|| Accounts { process, restricted }).restricted.apply_to_thread()
}

/// Makes this thread use files with the process's own rights.
pub fn unrestrict_thread() {
    if let Some(accounts) = ACCOUNTS.get() {
        accounts.process.apply_to_thread().expect(SWITCH_INVARIANT);
    }
}

/// Runs `action` with the rights of the restricted account.
pub fn run_restricted<T>(action: impl FnOnce() -> T) -> T {
    match ACCOUNTS.get() {
        Some(accounts) => accounts.restricted.run_action(action),
        None => action(),
    }
}

/// Runs `action` with the process's own rights. Use it only for paths that the operator has chosen.
pub fn run_unrestricted<T>(action: impl FnOnce() -> T) -> T {
    match ACCOUNTS.get() {
        Some(accounts) => accounts.process.run_action(action),
        None => action(),
    }
}
