//! Changes of single settings. They are merged at their execution, so an approval holds no value that its firm did not name.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    ClientRules, MarketOperation, MarketRules, Price, Schedule, SelfTradePrevention, Symbol,
    SymbolRules, TimeOfDay, Weekday,
};

/// New values of some of the venue's settings. `None` keeps a value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RuleChange {
    Schedule {
        /// The opening and the close.
        hours: Option<(TimeOfDay, TimeOfDay)>,
        time_zone: Option<String>,
        weekdays: Option<BTreeSet<Weekday>>,
    },
    SymbolRules {
        /// `None` is the venue's default.
        symbol: Option<Symbol>,
        tick_size: Option<Price>,
        band_basis_points: Option<u32>,
    },
    DefaultClientRules {
        order_notional_max: Option<Option<Price>>,
        self_trade_prevention: Option<SelfTradePrevention>,
    },
}

impl RuleChange {
    pub fn get_symbol(&self) -> Option<Symbol> {
        match *self {
            Self::SymbolRules { symbol, .. } => symbol,
            _ => None,
        }
    }

    /// Returns the operation with the same effect under the rules `current`. `own_rules` are those of [`Self::get_symbol`].
    pub fn to_operation(
        &self,
        current: &MarketRules,
        own_rules: Option<SymbolRules>,
    ) -> MarketOperation {
        match self.clone() {
            Self::Schedule {
                hours,
                time_zone,
                weekdays,
            } => {
                let base = current.schedule.clone();
                let (open, close) = hours.unwrap_or((base.open, base.close));
                MarketOperation::SetSchedule(Schedule {
                    open,
                    close,
                    time_zone: time_zone.unwrap_or(base.time_zone),
                    weekdays: weekdays.unwrap_or(base.weekdays),
                })
            }
            Self::SymbolRules {
                symbol,
                tick_size,
                band_basis_points,
            } => {
                let base = own_rules.unwrap_or(current.symbols);
                let rules = SymbolRules {
                    tick_size: tick_size.unwrap_or(base.tick_size),
                    band_basis_points: band_basis_points.unwrap_or(base.band_basis_points),
                };
                match symbol {
                    Some(symbol) => MarketOperation::SetSymbolRules {
                        symbol,
                        rules: Some(rules),
                    },
                    None => MarketOperation::SetDefaultSymbolRules(rules),
                }
            }
            Self::DefaultClientRules {
                order_notional_max,
                self_trade_prevention,
            } => {
                let base = current.clients;
                MarketOperation::SetDefaultClientRules(ClientRules {
                    order_notional_max: order_notional_max.unwrap_or(base.order_notional_max),
                    self_trade_prevention: self_trade_prevention
                        .unwrap_or(base.self_trade_prevention),
                })
            }
        }
    }
}

/// One setting that has more than two values. An approval of a two-valued one is for the value that is not in effect, so it
/// cannot outlast a change.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Setting {
    Hours,
    TimeZone,
    Weekdays,
    TickSize(Option<Symbol>),
    Band(Option<Symbol>),
    ReferencePrice(Symbol),
    NotionalLimit,
    SelfTradePrevention,
}

impl MarketOperation {
    /// Returns whether the operation replaces a setting on which an approval of `pending` rests.
    pub(crate) fn supersedes(&self, pending: &Self) -> bool {
        let mut settings = pending.list_settings();
        if let Self::SetSymbolRules { .. } = pending {
            // It may hold values of the venue's default.
            settings.extend([Setting::TickSize(None), Setting::Band(None)]);
        }
        self.list_settings()
            .iter()
            .any(|setting| settings.contains(setting))
    }

    /// Returns the settings that the operation replaces.
    fn list_settings(&self) -> Vec<Setting> {
        let list_symbol_settings = |symbol| vec![Setting::TickSize(symbol), Setting::Band(symbol)];
        match *self {
            Self::SetSchedule(_) => vec![Setting::Hours, Setting::TimeZone, Setting::Weekdays],
            Self::SetDefaultSymbolRules(_) => list_symbol_settings(None),
            Self::SetSymbolRules { symbol, .. } => list_symbol_settings(Some(symbol)),
            Self::SetReferencePrice { symbol, .. } => vec![Setting::ReferencePrice(symbol)],
            Self::SetDefaultClientRules(_) => {
                vec![Setting::NotionalLimit, Setting::SelfTradePrevention]
            }
            Self::ChangeRules(ref change) => list_changed_settings(change),
            _ => Vec::new(),
        }
    }
}

fn list_changed_settings(change: &RuleChange) -> Vec<Setting> {
    let settings = match change {
        RuleChange::Schedule {
            hours,
            time_zone,
            weekdays,
        } => vec![
            hours.map(|_| Setting::Hours),
            time_zone.as_ref().map(|_| Setting::TimeZone),
            weekdays.as_ref().map(|_| Setting::Weekdays),
        ],
        RuleChange::SymbolRules {
            symbol,
            tick_size,
            band_basis_points,
        } => vec![
            tick_size.map(|_| Setting::TickSize(*symbol)),
            band_basis_points.map(|_| Setting::Band(*symbol)),
        ],
        RuleChange::DefaultClientRules {
            order_notional_max,
            self_trade_prevention,
        } => vec![
            order_notional_max.map(|_| Setting::NotionalLimit),
            self_trade_prevention.map(|_| Setting::SelfTradePrevention),
        ],
    };
    settings.into_iter().flatten().collect()
}
