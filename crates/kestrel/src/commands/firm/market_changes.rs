//! The changes of the venue's rules that need a quorum of firms.

use kestrel_book::{
    ClientRules, MarketInfo, MarketOperation, Schedule, Symbol, SymbolInfo, SymbolRules,
};

use super::approvals::{ChangeKind, exit_with_usage_error, parse_value};
use crate::commands::market::{read_market, read_symbol_page};
use crate::connection::Connection;
use crate::market_arguments::{
    ClientRuleArguments, ScheduleArguments, SymbolRuleArguments, describe_client_rules,
    describe_schedule, describe_symbol_rules,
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
    /// Returns `None` for a `kind` that is not a change of the venue's rules. It needs no connection, so each
    /// operation must still pass [`Self::fill_omitted_options`].
    pub fn list_operations(
        &self,
        kind: ChangeKind,
        values: &[String],
    ) -> anyhow::Result<Option<Vec<MarketOperation>>> {
        self.check_usage(kind, values);
        let map_values = |create: &dyn Fn(&str) -> MarketOperation| {
            values.iter().map(|text| create(text)).collect()
        };
        let symbol_rules = self.symbol_rules.apply_to(SymbolRules::default());

        Ok(Some(match kind {
            ChangeKind::Schedule => {
                vec![MarketOperation::SetSchedule(
                    self.schedule.apply_to(Schedule::default())?,
                )]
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
                vec![MarketOperation::SetDefaultSymbolRules(symbol_rules)]
            }
            ChangeKind::SymbolRules | ChangeKind::NoSymbolRules => {
                map_values(&|text| MarketOperation::SetSymbolRules {
                    symbol: parse_value(text),
                    rules: (kind == ChangeKind::SymbolRules).then_some(symbol_rules),
                })
            }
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
            ChangeKind::ClientRules => vec![MarketOperation::SetDefaultClientRules(
                self.client_rules.apply_to(ClientRules::default()),
            )],
            _ => return Ok(None),
        }))
    }

    /// Gives each value of `operation` whose option was omitted the value that is in effect.
    pub fn fill_omitted_options(
        &self,
        connection: &Connection,
        operation: &mut MarketOperation,
    ) -> anyhow::Result<()> {
        let current = read_market(connection)?.rules;
        match operation {
            MarketOperation::SetSchedule(schedule) => {
                *schedule = self.schedule.apply_to(current.schedule)?
            }
            MarketOperation::SetDefaultClientRules(rules) => {
                *rules = self.client_rules.apply_to(current.clients)
            }
            MarketOperation::SetDefaultSymbolRules(rules) => {
                *rules = self.symbol_rules.apply_to(current.symbols)
            }
            MarketOperation::SetSymbolRules {
                symbol,
                rules: Some(rules),
            } => {
                let info = find_symbol(connection, *symbol)?;
                *rules = self
                    .symbol_rules
                    .apply_to(info.map_or(current.symbols, |info| info.rules));
            }
            _ => {}
        }
        Ok(())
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
        _ => format!("{operation:?}"),
    }
}

/// An approval of a change that is in effect would count toward a later repetition.
pub fn is_change_in_effect(
    connection: &Connection,
    operation: &MarketOperation,
) -> anyhow::Result<bool> {
    let MarketInfo { status, rules } = read_market(connection)?;
    Ok(match *operation {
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
