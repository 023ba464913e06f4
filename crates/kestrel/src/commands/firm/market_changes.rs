//! The changes of the venue's rules that need a quorum of firms.

use kestrel_book::{
    ClientRules, MarketInfo, MarketOperation, RuleChange, Schedule, Symbol, SymbolInfo,
    SymbolRules, check_offset_sign,
};

use super::approvals::{ChangeKind, exit_with_usage_error, parse_value};
use crate::commands::market::{read_market, read_symbol_page};
use crate::connection::Connection;
use crate::market_arguments::{
    ClientRuleArguments, ScheduleArguments, SymbolRuleArguments, describe_client_rules,
    describe_schedule, describe_symbol_rules, format_band, format_notional,
};

#[derive(clap::Args)]
pub struct MarketChangeArguments {
    #[command(flatten, next_help_heading = "Options of `schedule`")]
    schedule: ScheduleArguments,
    #[command(flatten, next_help_heading = "Options of `symbol-rules`")]
    symbol_rules: SymbolRuleArguments,
    #[command(flatten, next_help_heading = "Options of `client-rules`")]
    client_rules: ClientRuleArguments,
}

impl MarketChangeArguments {
    /// Returns `None` for a `kind` that is not a change of the venue's rules.
    pub fn list_operations(
        &self,
        kind: ChangeKind,
        values: &[String],
    ) -> anyhow::Result<Option<Vec<MarketOperation>>> {
        self.check_usage(kind, values);
        let map_values = |create: &dyn Fn(&str) -> MarketOperation| {
            values.iter().map(|text| create(text)).collect()
        };

        Ok(Some(match kind {
            ChangeKind::Schedule => {
                self.schedule.apply_to(Schedule::default())?;
                vec![MarketOperation::ChangeRules(self.schedule.to_change())]
            }
            ChangeKind::Holiday | ChangeKind::NoHoliday => {
                map_values(&|text| MarketOperation::SetHoliday {
                    date: parse_value(text),
                    is_holiday: kind == ChangeKind::Holiday,
                })
            }
            ChangeKind::HaltMarket => vec![MarketOperation::SetMarketHalt(true)],
            ChangeKind::ResumeMarket => vec![MarketOperation::SetMarketHalt(false)],
            ChangeKind::SymbolRules if values.is_empty() => {
                vec![MarketOperation::ChangeRules(
                    self.symbol_rules.to_change(None),
                )]
            }
            ChangeKind::SymbolRules => map_values(&|text| {
                MarketOperation::ChangeRules(self.symbol_rules.to_change(Some(parse_value(text))))
            }),
            ChangeKind::NoSymbolRules => map_values(&|text| MarketOperation::SetSymbolRules {
                symbol: parse_value(text),
                rules: None,
            }),
            ChangeKind::ReferencePrice => map_values(&|text| {
                let (symbol, price) = (text.rsplit_once('=')).unwrap_or_else(|| {
                    exit_with_usage_error(format_args!(
                        "invalid value {text:?}: expected SYMBOL=PRICE"
                    ))
                });
                MarketOperation::SetReferencePrice {
                    symbol: parse_value(symbol),
                    price: parse_value(price),
                }
            }),
            ChangeKind::ClientRules => {
                vec![MarketOperation::ChangeRules(self.client_rules.to_change())]
            }
            _ => return Ok(None),
        }))
    }

    fn check_usage(&self, kind: ChangeKind, values: &[String]) {
        let option_groups = [
            (
                ChangeKind::Schedule,
                self.schedule != ScheduleArguments::default(),
            ),
            (
                ChangeKind::SymbolRules,
                self.symbol_rules != SymbolRuleArguments::default(),
            ),
            (
                ChangeKind::ClientRules,
                self.client_rules != ClientRuleArguments::default(),
            ),
        ];
        for (owner, is_used) in option_groups {
            if is_used && owner != kind {
                exit_with_usage_error(format_args!(
                    "an option of {owner} does not apply to {kind}"
                ));
            }
        }

        let takes_values = !matches!(
            kind,
            ChangeKind::Schedule
                | ChangeKind::HaltMarket
                | ChangeKind::ResumeMarket
                | ChangeKind::ClientRules
        );
        if !takes_values && !values.is_empty() {
            exit_with_usage_error(format_args!("{kind} takes no values"));
        } else if takes_values && values.is_empty() && kind != ChangeKind::SymbolRules {
            exit_with_usage_error(format_args!("{kind} needs at least one value"));
        }
    }
}

/// Returns the operation that has the effect of `change` now, and that names every value.
pub fn resolve_rule_change(
    connection: &Connection,
    change: &RuleChange,
) -> anyhow::Result<MarketOperation> {
    let info = change
        .get_symbol()
        .map(|symbol| find_symbol(connection, symbol));
    let own_rules = info.transpose()?.flatten().map(|info| info.rules);
    Ok(change.to_operation(&read_market(connection)?.rules, own_rules))
}

fn describe_rule_change(change: &RuleChange) -> String {
    let (subject, values) = match change.clone() {
        RuleChange::Schedule {
            hours,
            time_zone,
            weekdays,
        } => (
            "schedule".to_owned(),
            vec![
                hours.map(|(open, close)| format!("{open}-{close}")),
                // Another firm may have chosen the text.
                time_zone.map(|zone| format!("in {}", zone.escape_debug())),
                weekdays.map(|days| {
                    let names = Vec::from_iter(days.iter().map(|day| day.as_str()));
                    format!("on {}", names.join(","))
                }),
            ],
        ),
        RuleChange::SymbolRules {
            symbol,
            tick_size,
            band_basis_points,
        } => (
            symbol.map_or("symbol-rules".to_owned(), |symbol| {
                format!("symbol-rules {symbol}")
            }),
            vec![
                tick_size.map(|size| format!("tick size {size}")),
                band_basis_points.map(|band_basis_points| {
                    let rules = SymbolRules {
                        band_basis_points,
                        ..SymbolRules::default()
                    };
                    format!("band {}", format_band(&rules))
                }),
            ],
        ),
        RuleChange::DefaultClientRules {
            order_notional_max,
            self_trade_prevention,
        } => (
            "client-rules".to_owned(),
            vec![
                order_notional_max.map(|order_notional_max| {
                    let rules = ClientRules {
                        order_notional_max,
                        ..ClientRules::default()
                    };
                    format!("order_notional_max {}", format_notional(&rules))
                }),
                self_trade_prevention.map(|mode| format!("self-trade prevention {mode}")),
            ],
        ),
    };
    format!(
        "{subject} ({})",
        Vec::from_iter(values.into_iter().flatten()).join(", ")
    )
}

pub fn describe_change(operation: &MarketOperation) -> String {
    match operation {
        MarketOperation::SetSchedule(schedule) => {
            format!("schedule {}", describe_schedule(schedule))
        }
        MarketOperation::SetHoliday {
            date,
            is_holiday: true,
        } => format!("holiday {date}"),
        MarketOperation::SetHoliday { date, .. } => format!("no-holiday {date}"),
        MarketOperation::SetMarketHalt(true) => "halt-market".to_owned(),
        MarketOperation::SetMarketHalt(false) => "resume-market".to_owned(),
        MarketOperation::SetDefaultSymbolRules(rules) => {
            format!("symbol-rules ({})", describe_symbol_rules(rules))
        }
        MarketOperation::SetDefaultClientRules(rules) => {
            format!("client-rules ({})", describe_client_rules(rules))
        }
        MarketOperation::SetSymbolRules {
            symbol,
            rules: Some(rules),
        } => format!("symbol-rules {symbol} ({})", describe_symbol_rules(rules)),
        MarketOperation::SetSymbolRules { symbol, .. } => format!("no-symbol-rules {symbol}"),
        MarketOperation::SetReferencePrice { symbol, price } => {
            format!("reference-price {symbol}={price}")
        }
        MarketOperation::ChangeRules(change) => describe_rule_change(change),
        _ => format!("{operation:?}"),
    }
}

/// Refuses a schedule whose time zone has a misleading sign, also one that an earlier release has stored and the change keeps.
pub fn check_time_zone(connection: &Connection, operation: &MarketOperation) -> anyhow::Result<()> {
    match operation {
        MarketOperation::ChangeRules(change @ RuleChange::Schedule { .. }) => {
            check_time_zone(connection, &resolve_rule_change(connection, change)?)
        }
        MarketOperation::SetSchedule(schedule) => {
            check_offset_sign(&schedule.time_zone).map_err(|reason| {
                anyhow::anyhow!("give --time-zone, because the schedule's zone {reason}")
            })
        }
        _ => Ok(()),
    }
}

/// An approval of a change that is in effect would count toward a later repetition.
pub fn is_change_in_effect(
    connection: &Connection,
    operation: &MarketOperation,
) -> anyhow::Result<bool> {
    let MarketInfo { status, rules } = read_market(connection)?;
    Ok(match *operation {
        MarketOperation::ChangeRules(ref change) => {
            is_change_in_effect(connection, &resolve_rule_change(connection, change)?)?
        }
        MarketOperation::SetSchedule(ref schedule) => rules.schedule == *schedule,
        MarketOperation::SetHoliday { date, is_holiday } => {
            rules.holidays.contains(&date) == is_holiday
        }
        MarketOperation::SetMarketHalt(is_halted) => status.is_halted == is_halted,
        MarketOperation::SetDefaultSymbolRules(symbols) => rules.symbols == symbols,
        MarketOperation::SetDefaultClientRules(clients) => rules.clients == clients,
        MarketOperation::SetSymbolRules { symbol, rules } => {
            let info = find_symbol(connection, symbol)?;
            info.filter(|info| info.has_own_rules)
                .map(|info| info.rules)
                == rules
        }
        MarketOperation::SetReferencePrice { symbol, price } => {
            find_symbol(connection, symbol)?.is_some_and(|info| info.reference_price == Some(price))
        }
        _ => false,
    })
}

/// Fails for a symbol that the book does not accept, so that the first firm learns of a misspelling.
fn find_symbol(connection: &Connection, symbol: Symbol) -> anyhow::Result<Option<SymbolInfo>> {
    let (page, _) = read_symbol_page(connection, Some(symbol))?;
    let info = page.first().copied().filter(|info| info.symbol == symbol);
    anyhow::ensure!(
        info.is_some() || connection.config.book.accepts_any_symbol,
        "{symbol} is not listed"
    );
    Ok(info)
}
