//! The `surgepage` binary.

fn main() -> std::process::ExitCode {
    surgepage::run_command_line(std::env::args_os())
}
