//! A small file system in a mount namespace of the test's own.

use std::path::PathBuf;
use std::process::Command;

const DISK_VARIABLE: &str = "SURGEPAGE_TEST_DISK";
pub const DISK_BYTES: u64 = 192 << 20;

/// Returns a small file system. Outside a mount namespace, it runs the calling test in one instead.
pub fn mount_small_disk() -> Option<PathBuf> {
    if let Some(path) = std::env::var_os(DISK_VARIABLE) {
        let mut command = Command::new("mount");
        command.args(["-t", "tmpfs", "-o", &format!("size={DISK_BYTES}"), "tmpfs"]).arg(&path);
        assert!(command.status().unwrap().success(), "{command:?} failed");
        return Some(path.into());
    }
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut command = Command::new("unshare");
    // Root must keep its other users, since PostgreSQL runs as one of them.
    if !rustix::process::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    command.arg("--mount").arg(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap()]);
    let output = command.env(DISK_VARIABLE, directory.path()).output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && text.contains(" 1 passed"), "{text}");
    None
}
