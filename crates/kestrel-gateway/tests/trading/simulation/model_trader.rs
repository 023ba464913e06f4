//! A trading application with its engine's settings for failover.
//!
//! | Trader | Reaches a gateway | Its sequences |
//! |---|---|---|
//! | ALPHA | Through a load balancer that follows `/ready` | Continue over midnight, and reset when a Logout demands it |
//! | BETA | By trying both addresses | Also reset at midnight without 141=Y, and with 141=Y at another address |

use kestrel_gateway::message::FixTime;
use kestrel_protocol::ids::Timestamp;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{COPY, TRADING_HOSTS};
use crate::world::{ALPHA, BETA, World};

const DAY_US: u64 = 86_400_000_000;
/// An engine gives up a connection after this many steps without a message.
const SILENT_STEPS_MAX: usize = 200;

/// One order that the trader means to enter once. Its Account is `I` and its index, so each execution names it.
pub struct Intent {
    pub name: String,
    terms: String,
    pub time: Timestamp,
}

#[derive(Default)]
pub struct ModelTrader {
    index: usize,
    pub intents: Vec<Intent>,
    /// The ClOrdIDs of the orders that the trader has seen filled on the first day, and has not used again.
    reusable_names: Vec<String>,
    request_count: usize,
    day: Option<u64>,
    /// The length of the inbox at the start of the day, or of the connection if that is later.
    first_current_message_index: usize,
    host_index: Option<usize>,
    needs_reset: bool,
    last_received: u64,
    silent_step_count: usize,
}

pub fn get_day(time: Timestamp) -> u64 {
    time.0 / DAY_US
}

impl ModelTrader {
    pub fn new(index: usize) -> Self {
        Self {
            index,
            ..Self::default()
        }
    }

    /// Returns whether the current connection, to `host_index`, has brought the entry of an order of this day.
    pub fn has_traded_today(&self, world: &World, host_index: usize) -> bool {
        let engine = &world.traders[self.index];
        let mut reports = engine.inbox.range(self.first_current_message_index..);
        let name = self
            .intents
            .last()
            .filter(|intent| Some(get_day(intent.time)) == self.day);
        engine.is_logged_on
            && self.host_index == Some(host_index)
            && Some(get_day(Timestamp(engine.now.0 + 1_000_000))) == self.day
            && name.is_some()
            && reports
                .any(|report| report.get_value(1) == Some(&format!("I{}", self.intents.len() - 1)))
    }

    pub fn maintain_connection(&mut self, world: &mut World, active_hosts: &[usize]) {
        let day = get_day(world.traders[self.index].now);
        if self
            .day
            .replace(day)
            .is_some_and(|previous| previous != day)
        {
            self.begin_day(world);
        }

        let engine = &mut world.traders[self.index];
        self.needs_reset &= !engine.is_logged_on;
        if let Some(text) = engine.logout_text.take() {
            self.needs_reset |= text.contains("141=Y") || text.contains("too low");
        }
        let is_silent = std::mem::replace(&mut self.last_received, engine.last_received)
            == engine.last_received;
        self.silent_step_count = if is_silent {
            self.silent_step_count + 1
        } else {
            0
        };
        if engine.is_connected {
            if self.silent_step_count == SILENT_STEPS_MAX / 2 && engine.is_logged_on {
                engine.send_message("1 112=ALIVE");
            } else if self.silent_step_count > SILENT_STEPS_MAX {
                world.disconnect(self.index);
            }
        } else if world.random.gen_ratio(1, 10) {
            self.connect_to_gateway(world, active_hosts);
        }
    }

    fn begin_day(&mut self, world: &mut World) {
        let inbox = &world.traders[self.index].inbox;
        self.first_current_message_index = inbox.len();
        let fills = inbox.iter().filter(|report| {
            report.get_value(150) == Some("F")
                && report.get_value(39) == Some("2")
                && report.get_value(60).unwrap().starts_with("20270115")
        });
        self.reusable_names = fills
            .map(|report| report.get_value(11).unwrap().to_owned())
            .collect();
        self.reusable_names.sort();
        self.reusable_names.dedup();

        if self.index == BETA {
            world.disconnect(BETA);
            world.traders[BETA].reset_sequences();
        }
    }

    fn connect_to_gateway(&mut self, world: &mut World, active_hosts: &[usize]) {
        let hosts = match self.index {
            ALPHA => active_hosts,
            BETA => &TRADING_HOSTS,
            _ => &[COPY],
        };
        let host_index = hosts.choose(&mut world.random).copied();
        let Some(host_index) = host_index.filter(|&index| world.hosts[index].is_running()) else {
            return;
        };

        let previous_index = self.host_index.replace(host_index);
        self.needs_reset |= self.index == BETA && previous_index != Some(host_index);
        self.silent_step_count = 0;
        self.first_current_message_index = world.traders[self.index].inbox.len();
        world.connect(self.index, host_index, self.needs_reset);
    }

    /// Sends a random request. Without a logon the engine queues it, for a retransmission.
    pub fn send_request(&mut self, world: &mut World) {
        let (engine, random) = (&mut world.traders[self.index], &mut world.random);
        if !engine.is_logged_on && random.gen_ratio(9, 10) {
            return;
        }
        self.request_count += 1;
        let name = format!("N{}", self.request_count);
        let instrument = format!("55=X|54={}", self.index + 1);
        let (price, quantity) = (random.gen_range(9..12), random.gen_range(1..8));
        let terms = format!("{instrument}|40=2|44={price}|38={quantity}");

        let age_max = *[3, 20, 500].choose(random).unwrap();
        let index = self
            .intents
            .len()
            .saturating_sub(random.gen_range(1..=age_max));
        let text = match (random.gen_range(0..40), self.intents.get(index)) {
            (0, _) => format!("q 11={name}|530=7"),
            (1..4, Some(intent)) => format!("F 11={name}|41={}|{instrument}", intent.name),
            (4..7, Some(intent)) => format!("G 11={name}|41={}|{terms}", intent.name),
            (7..12, Some(intent)) => format!("H 11={}|{instrument}|790=I{index}", intent.name),
            (12..20, Some(intent)) => {
                // Some engines renew TransactTime in a resend.
                let time = FixTime(*[intent.time, engine.now].choose(random).unwrap());
                format!(
                    "D 97=Y|11={}|1=I{index}|{}|60={time}",
                    intent.name, intent.terms
                )
            }
            _ => {
                let reused_name = self.reusable_names.pop_if(|_| random.gen_ratio(1, 2));
                let intent = Intent {
                    name: reused_name.unwrap_or(name),
                    terms: format!("{terms}|59={}", [0, 0, 1, 3].choose(random).unwrap()),
                    time: engine.now,
                };
                let text = format!(
                    "D 11={}|1=I{}|{}",
                    intent.name,
                    self.intents.len(),
                    intent.terms
                );
                self.intents.push(intent);
                text
            }
        };
        engine.send_message(&text);
    }
}
