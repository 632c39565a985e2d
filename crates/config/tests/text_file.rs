//! Replacing a file that an operator manages.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{PermissionsExt, symlink};

use surgepage_config::{PUBLIC_MODE, write_text};

#[test]
fn replacement_is_atomic_and_keeps_the_link_and_the_mode() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let [path, link_path] = ["cluster.toml", "link.toml"].map(|name| directory.path().join(name));
    write_text(&path, "old", PUBLIC_MODE)?;
    fs::set_permissions(&path, Permissions::from_mode(0o640))?;
    symlink(&path, &link_path)?;
    let old_file = File::open(&path)?;

    write_text(&link_path, "new", PUBLIC_MODE)?;
    assert_eq!(io::read_to_string(old_file)?, "old");
    assert_eq!(fs::read_to_string(&path)?, "new");
    assert!(link_path.is_symlink());
    assert_eq!(fs::metadata(&path)?.permissions().mode() & 0o777, 0o640);
    assert_eq!(fs::read_dir(directory.path())?.count(), 2);
    Ok(())
}
