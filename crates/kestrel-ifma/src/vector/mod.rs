//! One equation per lane, over precomputed multiples of the keys and the base point.

mod field;
mod point;
mod table;

use std::array;
use std::sync::{Arc, LazyLock, OnceLock, RwLock};

use foldhash::HashMap;

use self::point::{AffinePoints, Points};
use self::table::{Table, WORD_BITS, WORD_COUNT};
use crate::Equation;

const LANE_COUNT: usize = 8;

/// Digits of 4 bits, in 4 KiB.
type KeyTable = Table<8>;
/// Digits of 8 bits, in 64 KiB.
type BaseTable = Table<128>;

/// Key tables per process, 64 MiB in all. A full cache is emptied.
const CACHED_KEY_COUNT_MAX: usize = 16_384;

static KEY_TABLES: LazyLock<RwLock<HashMap<[u8; 32], Arc<KeyTable>>>> =
    LazyLock::new(RwLock::default);
static BASE_TABLE: OnceLock<BaseTable> = OnceLock::new();

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn check_equations(equations: &[Equation]) -> bool {
    equations.chunks(LANE_COUNT).all(|group| check_group(group))
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn check_group(group: &[Equation]) -> bool {
    // The lanes repeat the group with this period, so that the copies of an equation can share its work.
    let period = group.len().next_power_of_two().max(LANE_COUNT / WORD_COUNT);
    let lanes = array::from_fn(|lane| &group[lane % period % group.len()]);

    let Some(key_tables) = load_key_tables(lanes.map(|equation| &equation.key)) else {
        return false;
    };
    let Some(commitments) = AffinePoints::from_bytes(lanes.map(|equation| &equation.commitment))
    else {
        return false;
    };

    let mut sum = multiply_scalars(lanes, key_tables.each_ref().map(Arc::as_ref), period);
    sum.add_points(&commitments.to_addends());
    sum.has_only_small_orders()
}

/// Returns `[challenge]key - [response]B` in each lane. Lanes that are `period` apart hold the same equation, and
/// divide the words of its scalars among them.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn multiply_scalars(
    lanes: [&Equation; LANE_COUNT],
    key_tables: [&KeyTable; LANE_COUNT],
    period: usize,
) -> Points {
    let base_tables = [BASE_TABLE.get_or_init(|| build_base_table()); LANE_COUNT];
    let challenges = lanes.map(|equation| KeyTable::recode_scalar(&equation.challenge));
    let responses = lanes.map(|equation| BaseTable::recode_scalar(&equation.response));
    let words_per_lane = WORD_COUNT * period / LANE_COUNT;
    let first_words = array::from_fn(|lane| lane / period * words_per_lane);

    // Horner's rule, for all words of a lane at once.
    let mut sum = Points::create_identity();
    for shift in (0..WORD_BITS).step_by(KeyTable::DIGIT_BITS as usize).rev() {
        for offset in 0..words_per_lane {
            let words = first_words.map(|first| first + offset);
            let digits =
                array::from_fn(|lane| KeyTable::get_digit(challenges[lane][words[lane]], shift));
            sum.add_points(&Table::select_multiples(key_tables, words, digits));
            if shift % BaseTable::DIGIT_BITS == 0 {
                let digits = array::from_fn(|lane| {
                    -BaseTable::get_digit(responses[lane][words[lane]], shift)
                });
                sum.add_points(&Table::select_multiples(base_tables, words, digits));
            }
        }
        if shift > 0 {
            for (table, words) in key_tables.iter().zip(&challenges).take(period) {
                table.prefetch_entries(words, shift - KeyTable::DIGIT_BITS);
            }
            sum.double_points(KeyTable::DIGIT_BITS);
        }
    }

    for bit in period.ilog2()..LANE_COUNT.ilog2() {
        sum.add_swapped_lanes(1 << bit);
    }
    sum
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn build_base_table() -> BaseTable {
    // RFC 8032, section 5.1: y = 4/5.
    let mut encoding = [0x66; 32];
    encoding[0] = 0x58;
    let base =
        AffinePoints::from_bytes([&encoding; LANE_COUNT]).expect("the base point is on the curve");
    let [table, ..] = BaseTable::build_tables(&base);
    table
}

/// Returns `None` if any key is not on the curve.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn load_key_tables(keys: [&[u8; 32]; LANE_COUNT]) -> Option<[Arc<KeyTable>; LANE_COUNT]> {
    let cache = KEY_TABLES.read().expect("no holder panics");
    let cached = keys.map(|key| cache.get(key).cloned());
    drop(cache);
    if cached.iter().all(Option::is_some) {
        return Some(cached.map(|table| table.expect("every lane has a table")));
    }

    let tables = KeyTable::build_tables(&AffinePoints::from_bytes(keys)?).map(Arc::new);
    let mut cache = KEY_TABLES.write().expect("no holder panics");
    if cache.len() + LANE_COUNT > CACHED_KEY_COUNT_MAX {
        cache.clear();
    }
    cache.extend(keys.into_iter().copied().zip(tables.clone()));
    Some(tables)
}
