//! Decides whether a `fok` order can fill, from the totals of spans and levels wherever its session has no order.

use kestrel_protocol::ids::RulesVersion;
use kestrel_protocol::quota::UNLIMITED;
use kestrel_protocol::state_machine::EventSink;

use crate::book::{Book, Call};
use crate::matching::{Reach, require};
use crate::spans::Totals;
use crate::store::Order;
use crate::work::{Demand, ORDINARY_ORDER_COUNT, compute_sum_work_units};
use crate::{FOK_SCAN_ORDERS_MAX, RejectReason};

/// The progress of a check through the makers, best first.
struct Scan {
    /// The number of makers beyond which the order is refused, and the reason.
    limit: (u64, RejectReason),
    order_count: u64,
    missing_quantity: u128,
    own_quantity: u128,
    work_units: u64,
}

impl Book {
    /// Trades all of `taker`, or nothing.
    pub(crate) fn match_completely(
        &mut self,
        call: &mut Call<impl EventSink>,
        taker: &mut Order,
        reach: Reach,
    ) -> Result<(), RejectReason> {
        let initial_units = self.work_units;
        if self.can_fill_completely(taker, reach)? {
            // A check that succeeds reads no further than the matching, so only the matching is charged.
            if self.store.rules_version >= RulesVersion::V4 {
                self.work_units = initial_units;
            }
            self.match_order(call, taker, reach);
        }
        Ok(())
    }

    /// Returns whether [`Self::match_order`] would fill all of `taker`.
    fn can_fill_completely(&mut self, taker: &Order, reach: Reach) -> Result<bool, RejectReason> {
        let demand = self.create_demand(taker, reach);
        let is_ordinary = self.is_ordinary(demand);
        // The scan then ends within the units of an ordinary order, which the sums would exceed.
        let is_stopped_early = !is_ordinary
            && self.store.rules_version >= RulesVersion::V4
            && self.has_makers_at_most(demand, ORDINARY_ORDER_COUNT);
        if !is_ordinary && !is_stopped_early {
            let ladder = &self.store.listings[reach.listing].ladders[reach.maker_side as usize];
            self.work_units += compute_sum_work_units(ladder.get_length());
        }
        if !is_stopped_early && !self.is_covered(demand) {
            return Ok(false);
        }

        let fill_limit = self.get_fill_limit(taker.firm, taker.owner.client);
        let has_prevention = demand.prevention.is_enabled();
        let limit = if has_prevention && fill_limit >= FOK_SCAN_ORDERS_MAX as u64 {
            (FOK_SCAN_ORDERS_MAX as u64, RejectReason::FokScanLimit)
        } else if fill_limit < UNLIMITED || self.is_skipping_orders() {
            (fill_limit, RejectReason::FillQuota)
        } else {
            return Ok(true);
        };

        let mut scan = Scan {
            limit,
            order_count: 0,
            missing_quantity: demand.quantity.into(),
            own_quantity: 0,
            work_units: 0,
        };
        let result = self.scan_makers(taker, reach, &mut scan);
        self.work_units += scan.work_units;
        result
    }

    /// Returns whether the orders that `demand` reaches, whoever owns them and the backlog included, hold its quantity.
    pub(crate) fn is_covered(&self, demand: Demand) -> bool {
        let is_enough = |totals: Totals| totals.quantity >= demand.quantity.into();
        is_enough(self.sum_levels(demand.reach, is_enough))
    }

    fn sum_levels(&self, reach: Reach, is_enough: impl Fn(Totals) -> bool) -> Totals {
        let iter_levels = |start_rank| {
            let levels = self
                .store
                .iter_ladder(reach.listing, reach.maker_side, start_rank);
            let levels = levels.take_while(|(rank, _)| *rank <= reach.limit_rank);
            levels.map(|(rank, slot)| (rank, Totals::from_level(&self.store.levels[slot])))
        };
        let ladder_id = (reach.listing, reach.maker_side);
        (self.store.spans).sum_levels(ladder_id, reach.limit_rank, is_enough, iter_levels)
    }

    /// Returns the own quantity up to which `taker` can fill. It is unbounded where the scan could end at its limit,
    /// which must then still be the result.
    fn compute_spare_quantity(&self, taker: &Order, reach: Reach, order_count_max: u64) -> u128 {
        let totals = self.sum_levels(reach, |totals| totals.order_count > order_count_max);
        if totals.order_count > order_count_max {
            return u128::MAX;
        }
        totals.quantity - u128::from(taker.open_quantity)
    }

    fn scan_makers(
        &self,
        taker: &Order,
        reach: Reach,
        scan: &mut Scan,
    ) -> Result<bool, RejectReason> {
        let prevention = self.get_prevention(taker);
        let (order_count_max, reason) = scan.limit;
        let is_skipping = self.is_skipping_orders();
        let mut spare_quantity = is_skipping.then_some(u128::MAX);
        for (slot, level) in self.iter_levels(reach) {
            let may_have_own_order =
                prevention.is_enabled() && self.store.holds_level(slot, taker.firm);
            let order_count = scan.order_count + u64::from(level.order_count);
            if !may_have_own_order && !is_skipping && order_count <= order_count_max {
                scan.work_units += 1;
                scan.order_count = order_count;
                scan.missing_quantity = scan.missing_quantity.saturating_sub(level.quantity);
                if scan.missing_quantity == 0 {
                    return Ok(true);
                }
                continue;
            }

            for (_, maker) in self.iter_level_makers(level) {
                require(scan.order_count < order_count_max, reason)?;
                scan.work_units += 1;
                scan.order_count += 1;

                let quantity = u128::from(maker.open_quantity);
                let is_prevented = prevention.applies_to(maker);
                if is_prevented {
                    scan.own_quantity += quantity;
                } else {
                    scan.missing_quantity = scan.missing_quantity.saturating_sub(quantity);
                }
                if scan.missing_quantity == 0 || prevention.stops_at(maker) {
                    return Ok(scan.missing_quantity == 0);
                }

                let compute_spare = || self.compute_spare_quantity(taker, reach, order_count_max);
                if scan.own_quantity > 0
                    && scan.order_count > ORDINARY_ORDER_COUNT as u64
                    && scan.own_quantity > *spare_quantity.get_or_insert_with(compute_spare)
                {
                    return Ok(false);
                }
            }
        }
        Ok(false)
    }
}
