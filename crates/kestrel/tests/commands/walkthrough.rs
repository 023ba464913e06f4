//! Runs the `bash` blocks of pages of the manual, and expects each line of their `text` blocks in their output.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use kestrel_config::find_free_ports;

use crate::fixture::{Fixture, PROGRAM, assert_contains};

fn extract_blocks(page: &str, language: &str) -> String {
    let blocks = page.split("```").skip(1).step_by(2);
    blocks
        .filter_map(|block| block.strip_prefix(language))
        .collect()
}

#[test]
fn commands_succeed_and_print_the_documented_output() {
    run_page(include_str!("../../../../docs/walkthrough.md"));
}

#[test]
fn procedures_for_leaked_keys_and_changed_members_succeed() {
    run_page(include_str!("../../../../docs/members.md"));
}

fn run_page(page: &str) {
    let fixture = Fixture::create_empty();
    let search_path = format!(
        "{}:{}",
        Path::new(PROGRAM).parent().unwrap().display(),
        std::env::var("PATH").unwrap()
    );
    let log = File::create(fixture.get_path("output")).unwrap();
    // The trap stops the shell's process group, which holds only the processes that the commands started.
    let script = format!(
        "trap 'trap \"\" TERM; kill 0' EXIT\n{}",
        extract_blocks(page, "bash")
    );
    let status = Command::new("bash")
        .args(["-euo", "pipefail", "-c", &script])
        .current_dir(fixture.get_root())
        .env("PATH", search_path)
        .env("KESTREL_BASE_PORT", find_free_ports(9).unwrap().to_string())
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .status();
    let output = fixture.read_file("output");
    assert!(status.unwrap().success(), "{output}");
    let expected = extract_blocks(page, "text");
    assert!(!expected.trim().is_empty());
    expected
        .lines()
        .for_each(|line| assert_contains(&output, line.trim()));
}
