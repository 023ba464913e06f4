//! Turns the selected cases into runs with their rates and durations.

use std::time::Duration;

use anyhow::{Context, ensure};
use kestrel_protocol::quota::Quotas;

use super::Arguments;
use super::cases::{
    CASES, Case, MANY_CLIENT_COUNT, MARKET_SUBSCRIBER_COUNT, REFERENCE_ORDER_COUNT,
    REFERENCE_SESSION_COUNT, RELAY_COUNT, Rate, Scenario, Variant, find_case,
};
use super::scenario::REPLICA_COUNT;
use crate::bench::{BenchArguments, RunArguments};
use crate::workload::Workload;

/// The default rates of `curve`, as multiples of `--highest-rate`. `healthy` and `peak` add their own points.
const CURVE_FACTORS: [f64; 5] = [0.02, 0.3, 0.5, 0.75, 1.25];
const STANDARD_CLIENT_COUNT: u32 = 16;
/// The schedule of a run that its scenario ends.
const OPEN_ENDED_SECONDS: f64 = 3600.0;
/// A flood abandons its backlog this long after the end of the load.
const FLOOD_TIMEOUT_SECONDS: f64 = 3.0;
/// For the estimate: start and removal of a cluster, and the speeds of the preload and of the verification.
const SETUP_SECONDS: f64 = 1.5;
const PRELOADED_PER_SECOND: f64 = 0.7e6;
const VERIFIED_PER_SECOND: f64 = 1.4e6;

/// One case at one rate.
#[derive(Clone, Debug)]
pub struct Plan {
    pub case: &'static Case,
    /// The case's name and, unless the case fixes the rate, `@` and the rate in thousands.
    pub name: String,
    /// Requests per second, after `load_scale`.
    pub rate: f64,
    pub seconds: f64,
    pub load_scale: f64,
}

impl Plan {
    fn new(
        case: &'static Case,
        rate: Option<f64>,
        seconds: Option<f64>,
        arguments: &Arguments,
    ) -> Self {
        let (rate, is_in_name) = match (rate, case.rate) {
            (Some(rate), _) => (rate, true),
            (None, Rate::Highest(factor)) => (factor * arguments.highest_rate, true),
            (None, Rate::Fixed(rate)) => (rate, false),
        };
        let load_scale = arguments.load_scale;
        Self {
            case,
            name: if is_in_name {
                format!("{}@{}k", case.name, rate.round() / 1000.0)
            } else {
                case.name.into()
            },
            rate: if case.workload == Workload::Single {
                rate
            } else {
                rate * load_scale
            },
            seconds: seconds.unwrap_or(case.seconds.min(arguments.seconds_max.unwrap_or(f64::MAX))),
            load_scale,
        }
    }

    /// Returns whether the scenario, and not the duration, ends the load.
    pub fn is_open_ended(&self) -> bool {
        self.case.scenario != Scenario::Healthy
    }

    fn count_resting_orders(&self) -> f64 {
        REFERENCE_ORDER_COUNT * self.case.state_factor * self.load_scale
    }

    /// Returns the number of a cluster's client keys.
    pub fn count_clients(&self) -> u32 {
        match self.case.variant {
            Variant::ManyClients => {
                STANDARD_CLIENT_COUNT.max((MANY_CLIENT_COUNT * self.load_scale) as u32)
            }
            Variant::StandardQuotas(key_count) => {
                STANDARD_CLIENT_COUNT.max(key_count * REPLICA_COUNT as u32)
            }
            _ => STANDARD_CLIENT_COUNT,
        }
    }

    pub fn get_quotas(&self) -> Quotas {
        match self.case.variant {
            Variant::StandardQuotas(_) => Quotas::STANDARD,
            _ => Quotas::DEVELOPMENT,
        }
    }

    pub fn count_relays(&self) -> u16 {
        if self.case.variant == Variant::ManyClients {
            RELAY_COUNT
        } else {
            0
        }
    }

    pub fn create_bench(&self, seed: u64) -> BenchArguments {
        let defaults = BenchArguments::new(".");
        let session_count = REFERENCE_SESSION_COUNT * self.case.state_factor * self.load_scale;
        let session_count = self.count_clients().max(session_count as u32);
        BenchArguments {
            workload: self.case.workload,
            rate: Some(self.rate),
            clients: matches!(self.case.variant, Variant::StandardQuotas(_))
                .then_some(STANDARD_CLIENT_COUNT),
            flood_rate: defaults.flood_rate * self.load_scale,
            sessions: (self.case.workload != Workload::Single).then_some(session_count),
            resting_orders: self.count_resting_orders() as u64,
            seconds: self.seconds
                + if self.is_open_ended() {
                    OPEN_ENDED_SECONDS
                } else {
                    0.0
                },
            run: RunArguments {
                // A timeline has at most a million entries.
                timeline_ms: (self.seconds / 900.0).ceil() as u64,
                timeout: if self.case.workload.is_flood() {
                    FLOOD_TIMEOUT_SECONDS
                } else {
                    defaults.run.timeout
                },
                ..RunArguments::default()
            },
            seed,
            subscribers: (self.case.variant == Variant::Subscribers)
                .then_some(MARKET_SUBSCRIBER_COUNT),
            ..defaults
        }
    }

    pub fn estimate_duration(&self) -> Duration {
        let load_seconds = match self.case.scenario {
            Scenario::Floor(_) => return Duration::from_secs_f64(self.seconds + SETUP_SECONDS),
            Scenario::Healthy | Scenario::FaultyBackups(..) => self.seconds,
            Scenario::FaultyPrimary(_) => self.seconds + 1.5,
            Scenario::NoQuorum => self.seconds + 8.0,
            Scenario::RestartAll => self.seconds + 5.0,
            Scenario::Rejoin => self.seconds.max(25.0) + 5.0,
        };
        let order_count = self.count_resting_orders();
        let verification_seconds = (order_count + self.rate * load_seconds) / VERIFIED_PER_SECOND;
        Duration::from_secs_f64(
            SETUP_SECONDS
                + order_count / PRELOADED_PER_SECOND
                + load_seconds
                + verification_seconds,
        )
    }
}

/// Parses a positive number, in which a final `k` means thousands.
pub fn parse_amount(text: &str) -> Result<f64, String> {
    let (digits, factor) = text
        .strip_suffix('k')
        .map_or((text, 1.0), |digits| (digits, 1000.0));
    let amount = digits
        .parse()
        .ok()
        .map(|value: f64| value * factor)
        .filter(|value| *value > 0.0 && *value <= 1e8);
    amount.ok_or_else(|| {
        format!("expected a number above 0 and up to 1e8, such as 2.5 or 800k; found {text:?}")
    })
}

/// Splits `text` at `separator` into what precedes it and the number that follows it.
fn split_amount(text: &str, separator: char) -> anyhow::Result<(&str, Option<f64>)> {
    let Some((rest, amount)) = text.split_once(separator) else {
        return Ok((text, None));
    };
    Ok((
        rest,
        Some(parse_amount(amount).map_err(anyhow::Error::msg)?),
    ))
}

/// Returns the case with `name` or, without one, the cases whose name continues it after a hyphen.
fn select_cases(name: &str) -> anyhow::Result<Vec<&'static Case>> {
    let name = name.to_ascii_lowercase();
    let prefix = format!("{name}-");
    let cases = match find_case(&name) {
        Some(case) => vec![case],
        None => CASES
            .iter()
            .filter(|case| case.name.starts_with(&prefix))
            .collect(),
    };
    let known_names: Vec<_> = CASES.iter().map(|case| case.name).collect();
    ensure!(
        !cases.is_empty(),
        "unknown case; expected one of {}",
        known_names.join(", ")
    );
    Ok(cases)
}

/// Returns the plans of one repeat, in the order of the selectors. Without selectors, it plans every case.
pub fn create_plans(arguments: &Arguments) -> anyhow::Result<Vec<Plan>> {
    let mut selectors = arguments.selectors.clone();
    if selectors.is_empty() {
        selectors.extend(CASES.iter().map(|case| case.name.to_owned()));
    }
    let mut plans = Vec::new();
    let mut add_plans = |selector: &str| {
        let (rest, seconds) = split_amount(selector, ':')?;
        let (name, rate) = split_amount(rest, '@')?;
        for case in select_cases(name)? {
            if case.name == "curve" && rate.is_none() {
                let rates = CURVE_FACTORS.map(|factor| Some(factor * arguments.highest_rate));
                plans.extend(rates.map(|rate| Plan::new(case, rate, seconds, arguments)));
            } else {
                plans.push(Plan::new(case, rate, seconds, arguments));
            }
        }
        anyhow::Ok(())
    };
    selectors.iter().try_for_each(|selector| {
        add_plans(selector).with_context(|| format!("cannot run {selector}"))
    })?;
    Ok(plans)
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn describe_plans(line: &str) -> anyhow::Result<Vec<String>> {
        let plans = create_plans(&Arguments::parse_from(line.split(' ')))?;
        Ok(plans
            .iter()
            .map(|plan| format!("{} {} {}", plan.name, plan.rate, plan.seconds))
            .collect())
    }

    #[test]
    fn selectors_and_options_set_rates_and_durations() {
        let plans = describe_plans(
            "targets Backups-dead peak-dead peak@1200k:45 --load-scale 0.1 --seconds-max 42",
        )
        .unwrap();
        let expected = [
            "backups-dead-1 15000 42",
            "backups-dead-2 15000 40",
            "peak-dead-2@1600k 160000 42",
            "peak@1200k 120000 45",
        ];
        assert_eq!(plans, expected);
    }

    #[test]
    fn invalid_selector_is_named_with_its_cause() {
        for (selector, cause) in [("healthier", "unknown case"), ("peak@x", "found \"x\"")] {
            let message = format!(
                "{:#}",
                describe_plans(&format!("targets {selector}")).unwrap_err()
            );
            assert!(
                message.contains(selector) && message.contains(cause),
                "{message}"
            );
        }
    }
}
