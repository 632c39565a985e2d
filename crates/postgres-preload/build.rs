//! Compiles `library/` into the shared object that this crate embeds.
//!
//! `cargo install` installs only executables, and stable Cargo cannot depend on a `cdylib`. The
//! library uses only `std`, so one `rustc` call builds it.

use std::env;
use std::process::Command;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=library");
    println!("cargo::rerun-if-changed=src");
    let mut command = Command::new(env::var("RUSTC")?);
    command.args(["library/lib.rs", "--edition=2024", "--crate-type=cdylib"]);
    command.args(["--crate-name=surgepage", "--target", &env::var("TARGET")?]);
    command.args(["-Copt-level=3", "-Cpanic=abort", "-Clto", "-Cstrip=debuginfo"]);
    command.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    if cfg!(feature = "test-hooks") {
        command.args(["--cfg", r#"feature="test-hooks""#]);
    }
    let status = command.args(["--out-dir", &env::var("OUT_DIR")?]).status()?;
    if status.success() { Ok(()) } else { Err(format!("rustc failed with {status}").into()) }
}
