//! Every command documents itself.

use crate::harness::run_command;

#[test]
fn every_command_has_an_example() {
    let overview = run_command(&["--help"]).expect_success();
    let command_lines = overview.lines().skip_while(|line| *line != "Commands:").skip(1);
    let names: Vec<&str> = command_lines.map_while(|line| line.split_whitespace().next()).collect();
    assert!(names.contains(&"status"));
    for name in names.into_iter().filter(|name| *name != "help") {
        let help = run_command(&[name, "--help"]).expect_success();
        assert!(help.contains("Example"), "`surgepage {name} --help` has no example");
    }
}
