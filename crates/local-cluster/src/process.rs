//! Spawning node processes, and finding them again.
//!
//! A node's standard input is its locked `.pid` file. The lock lasts exactly as long as the
//! process, so a stale file never causes a signal to an unrelated process.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};

use rustix::process::{
    Pid, Signal, getpid, getppid, set_parent_process_death_signal, setpgid, setsid,
};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the parent-death signal when the spawning thread ends, so one thread that lives as
/// long as the process spawns every node.
static SPAWNER: LazyLock<mpsc::SyncSender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::sync_channel::<SpawnRequest>(0);
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            let result = command.spawn();
            // The command holds a descriptor of the locked `.pid` file.
            drop(command);
            let _ = reply.send(result);
        }
    });
    sender
});

/// Starts `command` on `cpus`, or on the CPUs of this process if `cpus` is empty.
pub fn spawn_process(
    mut command: Command,
    pid_path: &Path,
    cpus: &[usize],
    is_detached: bool,
) -> io::Result<Child> {
    let mut pid_file = File::options().create(true).append(true).open(pid_path)?;
    pid_file.lock()?;
    pid_file.set_len(0)?;
    command.stdin(pid_file.try_clone()?);
    let (parent, cpu_set) = (getpid(), build_cpu_set(cpus)?);
    let prepare_child = move || {
        sched_setaffinity(None, &cpu_set)?;
        if is_detached {
            return Ok(setsid().map(drop)?);
        }
        // Ctrl-C reaches only the parent, which decides how the nodes end.
        setpgid(None, None)?;
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes only system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(prepare_child) };
    let (reply, result) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner thread never ends");
    let child = result.recv().expect("the spawner thread always replies")?;
    pid_file.write_all(format!("{}\n", child.id()).as_bytes())?;
    Ok(child)
}

fn build_cpu_set(cpus: &[usize]) -> io::Result<CpuSet> {
    if cpus.is_empty() {
        return Ok(sched_getaffinity(Some(getpid()))?);
    }
    let mut cpu_set = CpuSet::new();
    for &cpu in cpus {
        if cpu >= CpuSet::MAX_CPU {
            return Err(io::Error::other(format!("CPU {cpu} is not below {}", CpuSet::MAX_CPU)));
        }
        cpu_set.set(cpu);
    }
    Ok(cpu_set)
}

/// Returns the process that holds `pid_path`, if there is one.
pub(crate) fn find_process(pid_path: &Path) -> Option<Pid> {
    let pid_file = File::open(pid_path).ok()?;
    let Err(TryLockError::WouldBlock) = pid_file.try_lock_shared() else { return None };
    Pid::from_raw(io::read_to_string(pid_file).ok()?.trim().parse().ok()?)
}

/// Linux delivers SIGSTOP to one thread, and the others run until that one has handled it.
pub(crate) fn has_stopped_thread(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
    threads
        .flat_map(|thread| std::fs::read_to_string(thread?.path().join("status")))
        .any(|status| status.contains("State:\tT"))
}
