//! Turns the value of `--time-zone` into the POSIX TZ rule that the cluster stores. Only this module reads the time zone
//! database.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use kestrel_book::{Schedule, check_offset_sign};

const ZONE_FILE_BYTES_MAX: u64 = 1 << 20;
const ZONE_DIRECTORY: &str = "/usr/share/zoneinfo";
/// A zone's rule must give its offsets for this long.
const CHECKED_DURATION: SignedDuration = SignedDuration::from_hours(50 * 365 * 24);

pub fn parse_time_zone(text: &str) -> anyhow::Result<String> {
    if text == "UTC" {
        return Ok(Schedule::default().time_zone);
    } else if TimeZone::posix(text).is_ok() {
        check_offset_sign(text).map_err(anyhow::Error::msg)?;
        return Ok(text.to_owned());
    }
    ensure!(
        !text.contains("GMT+") && !text.contains("GMT-"),
        "the sign in this name is the reverse of its offset from UTC; give a zone such as Asia/Tokyo"
    );

    let directory = std::env::var_os("TZDIR").map_or(ZONE_DIRECTORY.into(), PathBuf::from);
    let path = directory.join(text);
    let is_small_file = path
        .metadata()
        .is_ok_and(|file| file.is_file() && file.len() <= ZONE_FILE_BYTES_MAX);
    let content = is_small_file.then(|| std::fs::read(&path).ok()).flatten();
    let (zone, rule) = content
        .and_then(|content| parse_zone_file(&content))
        .with_context(|| {
            format!(
                "expected a zone in {}, or a POSIX TZ rule such as EST5EDT,M3.2.0,M11.1.0",
                directory.display()
            )
        })?;

    if let Some(time) = find_first_difference(&zone, &TimeZone::posix(&rule)?, Timestamp::now()) {
        bail!(
            "no POSIX TZ rule describes this zone: at {time} its offset is UTC{}, which its rule {rule} does not \
             give; pass the rule of the current period, and approve another before each change of the clocks",
            zone.to_offset(time)
        );
    }
    Ok(rule)
}

/// Returns the zone of a TZif file, and its last line: the rule for the time after its listed transitions.
fn parse_zone_file(content: &[u8]) -> Option<(TimeZone, String)> {
    let zone = TimeZone::tzif("", content).ok()?;
    let rule = String::from_utf8_lossy(content).lines().last()?.to_owned();
    Some((zone, rule)).filter(|(_, rule)| !rule.is_empty())
}

/// Returns the first time from `now` on at which the two zones have different offsets.
fn find_first_difference(first: &TimeZone, second: &TimeZone, now: Timestamp) -> Option<Timestamp> {
    let transition_times = [first, second].into_iter().flat_map(|zone| {
        let times = zone.following(now).map(|transition| transition.timestamp());
        times.take_while(|time| time.duration_since(now) < CHECKED_DURATION)
    });
    (transition_times.chain([now]))
        .filter(|&time| first.to_offset(time) != second.to_offset(time))
        .min()
}
