//! Runs session scripts in the format of the QuickFIX acceptance tests, on a virtual clock.

mod quickfix_data;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use kestrel_client::SessionId;
use kestrel_gateway::message::{FixTime, Frame, Message, find_frame};
use kestrel_gateway::{Acceptor, Echo, GatewayConfig, SessionConfig, Store};
use kestrel_protocol::ids::{Now, Timestamp};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Lengths, checksums, times and text need only be present.
const UNCOMPARED_TAGS: [&str; 6] = ["9", "10", "52", "58", "60", "122"];

struct Runner {
    acceptor: Acceptor,
    store: Store,
    echo: Echo,
    now: Now,
    /// The unread output of each connection, and whether it has ended.
    outputs: BTreeMap<u64, (Vec<u8>, bool)>,
}

impl Runner {
    /// `TW44` is the trader of the QuickFIX scripts. `SECURE` has a password, ignores unknown tags, and keeps its sequence numbers.
    fn new() -> Self {
        let create_session = |comp_id: &str, id, password: Option<&str>| SessionConfig {
            password: password.map(Into::into),
            allow_unauthenticated: password.is_none(),
            reset_on_logon: password.is_none(),

            ignore_unknown_tags: password.is_some(),
            unsent_reports_max: 1000.try_into().unwrap(),
            ..SessionConfig::create_unauthenticated(comp_id, SessionId(id))
        };
        let sessions = vec![
            create_session("TW44", 0, None),
            create_session("SECURE", 1, Some("secret")),
        ];
        let acceptor = Acceptor::new(GatewayConfig {
            comp_id: "ISLD".into(),
            sessions,
            ..Default::default()
        });
        let now = Now {
            monotonic: Duration::ZERO,
            wall: Timestamp(1_800_000_000_000_000),
        };
        Self {
            acceptor,
            store: Store::default(),
            echo: Echo::default(),
            now,
            outputs: BTreeMap::new(),
        }
    }

    fn collect_output(&mut self) {
        self.acceptor
            .poll(self.now, &mut self.store, &mut self.echo, |_| true);
        for update in self.acceptor.take_updates() {
            let (bytes, is_closed) = self.outputs.entry(update.connection).or_default();
            bytes.extend(update.output.buffer.into_bytes());
            *is_closed = update.is_closed;
        }
    }

    /// Advances the clock until the connection has a message, which it returns, or has ended.
    fn wait_for_message(&mut self, id: u64) -> Result<Option<String>, String> {
        for _ in 0..250 {
            let (bytes, is_closed) = self.outputs.entry(id).or_default();
            if let Frame::Complete(length) = find_frame(bytes) {
                Message::parse(&bytes[..length]).ok_or("the output is garbled")?;
                return Ok(Some(bytes.drain(..length).map(char::from).collect()));
            } else if *is_closed {
                return Ok(None);
            }
            self.now.monotonic += Duration::from_millis(100);
            self.now.wall.0 += 100_000;
            self.collect_output();
        }
        Err("no output within 25 s".into())
    }

    /// Substitutes times, and adds tags 9 and 10 where they are absent.
    fn complete_message(&self, template: &str) -> String {
        let mut text = template.to_owned();
        while let Some((before, rest)) = text.split_once("<TIME") {
            let (offset, after) = rest.split_once('>').unwrap();
            let time = self
                .now
                .wall
                .0
                .saturating_add_signed(offset.parse::<i64>().unwrap_or(0) * 1_000_000);
            text = format!("{before}{}{after}", FixTime(Timestamp(time)));
        }
        let (body_end, body_start) = (
            text.find("\x0110=").map(|index| index + 1),
            text.find('\x01').unwrap() + 1,
        );
        if !text.contains("\x019=") {
            text.insert_str(
                body_start,
                &format!("9={}\x01", body_end.unwrap_or(text.len()) - body_start),
            );
        }
        let checksum = text.bytes().fold(0, u8::wrapping_add);
        if body_end.is_some() {
            text
        } else {
            format!("{text}10={checksum:03}\x01")
        }
    }

    fn run_line(&mut self, line: &str, chunk_bytes: usize) -> Result<(), String> {
        let (command, rest) = line.split_at(1);
        let numbered = rest
            .split_once(',')
            .and_then(|(id, argument)| Some((id.parse().ok()?, argument)));
        let (id, argument) = numbered.unwrap_or((1, rest));
        match (command, argument.trim()) {
            ("i", "CONNECT") => {
                self.outputs.remove(&id);
                self.acceptor.add_connection(id, self.now);
            }
            ("i", "DISCONNECT") => self.acceptor.close_connection(id),
            ("I", template) => {
                for chunk in self
                    .complete_message(template)
                    .as_bytes()
                    .chunks(chunk_bytes)
                {
                    self.acceptor.handle_input(
                        id,
                        chunk,
                        self.now,
                        &mut self.store,
                        &mut self.echo,
                    );
                }
            }
            (_, expected) => {
                let list_fields = |text: &str| -> Vec<String> {
                    let fields = text.split('\x01').filter_map(|field| field.split_once('='));
                    let format_field = |(tag, value)| {
                        format!(
                            "{tag}={}",
                            if UNCOMPARED_TAGS.contains(&tag) {
                                ""
                            } else {
                                value
                            }
                        )
                    };
                    fields
                        .filter(|(tag, _)| !["9", "10"].contains(tag))
                        .map(format_field)
                        .collect()
                };
                let actual = self.wait_for_message(id)?;
                if list_fields(actual.as_deref().unwrap_or("")) != list_fields(expected) {
                    return Err(format!("received {actual:?}"));
                }
            }
        }
        self.collect_output();
        Ok(())
    }
}

fn list_commands(script: &str) -> impl Iterator<Item = String> {
    script
        .lines()
        .filter(|line| line.starts_with(['i', 'I', 'e', 'E']))
        .map(|line| line.replace('|', "\x01"))
}

fn run_script(script: &str, chunk_bytes: usize) -> Result<(), String> {
    let mut runner = Runner::new();
    list_commands(script).try_for_each(|line| {
        runner
            .run_line(&line, chunk_bytes)
            .map_err(|error| format!("{line:?}: {error}"))
    })
}

/// Sends each script's messages whole, and then byte by byte.
fn run_directory(directory: &Path) {
    let paths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!paths.is_empty());
    let run_file = |path| {
        [usize::MAX, 1]
            .iter()
            .try_for_each(|&variant| run_script(&fs::read_to_string(path).unwrap(), variant))
    };
    let failures: Vec<_> = paths
        .iter()
        .filter_map(|path| Some(format!("{path:?} {}", run_file(path).err()?)))
        .collect();
    assert!(
        failures.is_empty(),
        "{}",
        failures.join("\n").replace("\\u{1}", "|")
    );
}

#[test]
#[ignore = "needs QuickFIX's scripts in KESTREL_FIX44_DIRECTORY"]
fn quickfix_scripts_pass() {
    run_directory(&quickfix_data::get_quickfix_path("sessions"));
}

#[test]
fn own_scripts_pass() {
    run_directory(Path::new("tests/scripts"));
}

#[test]
fn runner_notices_a_wrong_expectation() {
    let script = fs::read_to_string("tests/scripts/resend.def").unwrap();
    assert!(run_script(&script.replace("36=6|", "36=7|"), 1).is_err());
    assert!(run_script(&format!("{script}E8=FIX.4.4|35=0|\n"), 1).is_err());
}

#[test]
fn mutated_messages_cause_no_panic_and_no_garbled_output() {
    let script = ["resend", "validation"]
        .map(|name| fs::read_to_string(format!("tests/scripts/{name}.def")).unwrap());
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..4000 {
        let mut runner = Runner::new();
        for mut line in
            list_commands(&script[round % 2]).filter(|line| line.starts_with(['i', 'I']))
        {
            let index = random.gen_range(0..line.len());
            if line.starts_with('I')
                && index > 11
                && !line[index..].contains('<')
                && !line[index..].contains('>')
            {
                line.insert_str(
                    index,
                    [
                        "\x01",
                        "=",
                        "-",
                        "0",
                        "9223372036854775807",
                        "\x0195=9\x0196=",
                    ][round / 2 % 6],
                );
            }
            runner.run_line(&line, 40).unwrap();
        }
        runner.acceptor.close_connection(1);
        while runner.wait_for_message(1).unwrap().is_some() {}
    }
}
