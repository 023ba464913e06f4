//! The options that set the venue's rules, in `cluster assemble` and in the firms' commands.

use anyhow::anyhow;
use kestrel_book::{
    ClientRules, Price, RuleChange, Schedule, SelfTradePrevention, Symbol, SymbolRules, TimeOfDay,
    Weekday,
};

use crate::arguments::parse_list_element;
use crate::time_zones::parse_time_zone;

const UNLIMITED: &str = "unlimited";
/// A percentage parses as a [`Price`], whose unit is a hundredth of a basis point.
const PRICE_UNITS_PER_BASIS_POINT: u64 = Price::SCALE / 100;

#[derive(clap::Args, Default, PartialEq)]
pub struct ScheduleArguments {
    /// The local trading hours, such as 09:30-16:00; an opening after the close is on the previous date [new cluster: 00:00-24:00]
    #[arg(long, value_name = "OPEN-CLOSE", value_parser = parse_hours)]
    hours: Option<(TimeOfDay, TimeOfDay)>,
    /// A name such as America/New_York, which is stored as its POSIX TZ rule, or such a rule [new cluster: UTC]
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone)]
    time_zone: Option<String>,
    /// The days on which a trading day closes [new cluster: all]
    #[arg(long, value_name = "mon,tue,...", value_delimiter = ',', value_parser = parse_list_element::<Weekday>)]
    weekdays: Vec<Weekday>,
}

#[derive(clap::Args, Default, PartialEq)]
pub struct SymbolRuleArguments {
    /// Limit prices must be multiples of this [new cluster: 0.01]
    #[arg(long, value_name = "PRICE", value_parser = parse_tick_size)]
    tick_size: Option<Price>,
    /// How far an order may buy above the reference price, or sell below it; 0 is no band [new cluster: 10]
    #[arg(long = "band-percent", value_name = "PERCENT", value_parser = parse_band)]
    band_basis_points: Option<u32>,
}

#[derive(clap::Args, Default, PartialEq)]
pub struct ClientRuleArguments {
    /// The largest price times quantity of one order, or `unlimited` [new cluster: 10000000]
    #[arg(long, value_name = "AMOUNT", value_parser = parse_notional)]
    order_notional_max: Option<NotionalLimit>,
    /// The self-trade prevention that an order's own mode cannot loosen [new cluster: cancel-incoming-firm]
    #[arg(long, value_name = "MODE", visible_alias = "stp")]
    self_trade_prevention: Option<SelfTradePrevention>,
}

#[derive(Clone, Copy, PartialEq)]
struct NotionalLimit(Option<Price>);

impl ScheduleArguments {
    pub fn to_change(&self) -> RuleChange {
        RuleChange::Schedule {
            hours: self.hours,
            time_zone: self.time_zone.clone(),
            weekdays: (!self.weekdays.is_empty()).then(|| self.weekdays.iter().copied().collect()),
        }
    }

    /// Returns `schedule` with the values of the options that were given.
    pub fn apply_to(&self, mut schedule: Schedule) -> anyhow::Result<Schedule> {
        if let Some(hours) = self.hours {
            (schedule.open, schedule.close) = hours;
        }
        if let Some(time_zone) = &self.time_zone {
            schedule.time_zone.clone_from(time_zone);
        }
        if !self.weekdays.is_empty() {
            schedule.weekdays = self.weekdays.iter().copied().collect();
        }

        schedule
            .validate()
            .map_err(|problem| anyhow!("invalid schedule: {problem}"))?;
        Ok(schedule)
    }
}

impl SymbolRuleArguments {
    pub fn to_change(&self, symbol: Option<Symbol>) -> RuleChange {
        RuleChange::SymbolRules {
            symbol,
            tick_size: self.tick_size,
            band_basis_points: self.band_basis_points,
        }
    }

    /// Returns `base` with the values of the options that were given.
    pub fn apply_to(&self, base: SymbolRules) -> SymbolRules {
        SymbolRules {
            tick_size: self.tick_size.unwrap_or(base.tick_size),
            band_basis_points: self.band_basis_points.unwrap_or(base.band_basis_points),
        }
    }
}

impl ClientRuleArguments {
    pub fn to_change(&self) -> RuleChange {
        RuleChange::DefaultClientRules {
            order_notional_max: self.order_notional_max.map(|limit| limit.0),
            self_trade_prevention: self.self_trade_prevention,
        }
    }

    /// Returns `base` with the values of the options that were given.
    pub fn apply_to(&self, base: ClientRules) -> ClientRules {
        ClientRules {
            order_notional_max: (self.order_notional_max)
                .map_or(base.order_notional_max, |limit| limit.0),
            self_trade_prevention: (self.self_trade_prevention)
                .unwrap_or(base.self_trade_prevention),
        }
    }
}

fn parse_hours(text: &str) -> anyhow::Result<(TimeOfDay, TimeOfDay)> {
    let (open, close) = (text.split_once('-'))
        .ok_or_else(|| anyhow!("expected OPEN-CLOSE, such as 09:30-16:00"))?;
    Ok((open.trim().parse()?, close.trim().parse()?))
}

fn parse_tick_size(text: &str) -> anyhow::Result<Price> {
    let tick_size: Price = text.parse()?;
    anyhow::ensure!(tick_size.0 > 0, "expected a tick size above 0");
    Ok(tick_size)
}

fn parse_band(text: &str) -> anyhow::Result<u32> {
    let units = text.parse().ok().map(|Price(units)| units);
    (units.filter(|units| units.is_multiple_of(PRICE_UNITS_PER_BASIS_POINT)))
        .and_then(|units| u32::try_from(units / PRICE_UNITS_PER_BASIS_POINT).ok())
        .ok_or_else(|| anyhow!("expected a percentage with up to 2 decimal places"))
}

fn parse_notional(text: &str) -> anyhow::Result<NotionalLimit> {
    let amount = (text != UNLIMITED).then(|| text.parse());
    Ok(NotionalLimit(amount.transpose()?))
}

pub fn format_band(rules: &SymbolRules) -> String {
    match rules.band_basis_points {
        0 => "none".to_owned(),
        points => format!("{}.{:02}%", points / 100, points % 100),
    }
}

pub fn format_notional(rules: &ClientRules) -> String {
    (rules.order_notional_max).map_or(UNLIMITED.to_owned(), |amount| amount.to_string())
}

pub fn describe_schedule(schedule: &Schedule) -> String {
    let weekdays = Vec::from_iter(schedule.weekdays.iter().map(|day| day.as_str()));
    // Another firm may have chosen the text.
    let time_zone = schedule.time_zone.escape_debug();
    format!(
        "{}-{} in {time_zone} on {}",
        schedule.open,
        schedule.close,
        weekdays.join(",")
    )
}

pub fn describe_symbol_rules(rules: &SymbolRules) -> String {
    format!("tick size {}, band {}", rules.tick_size, format_band(rules))
}

pub fn describe_client_rules(rules: &ClientRules) -> String {
    format!(
        "order_notional_max {}, self-trade prevention {}",
        format_notional(rules),
        rules.self_trade_prevention
    )
}
