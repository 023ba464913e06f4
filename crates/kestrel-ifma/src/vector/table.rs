//! Precomputed multiples of one point.
//!
//! A table has a row for each 64-bit word of a scalar, so a multiplication takes a quarter of the usual doublings.

use std::arch::x86_64::{
    __m512i, _MM_HINT_T0, _mm_prefetch, _mm512_setr_epi64, _mm512_setzero_si512,
    _mm512_shuffle_i64x2, _mm512_unpackhi_epi64, _mm512_unpacklo_epi64,
};
use std::array;

use super::LANE_COUNT;
use super::field::{Elements, LIMB_COUNT};
use super::point::{Addends, AffinePoints, normalize_points};

pub const WORD_BITS: u32 = u64::BITS;
pub const WORD_COUNT: usize = 4;

/// The 15 limbs of one lane of [`Addends`], and one unused word.
type Entry = [__m512i; 2];

/// Entry `word * ROW_LENGTH + index` is the point times `(index + 1) * 2^(64 * word)`.
pub struct Table<const ROW_LENGTH: usize>(Vec<Entry>);

/// Transposes a matrix of 8 by 8 words.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn transpose_words(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    const EVEN_PAIRS: i32 = 0b10_00_10_00;
    const ODD_PAIRS: i32 = 0b11_01_11_01;

    for first in [0, 2, 4, 6] {
        let (upper, lower) = (rows[first], rows[first + 1]);
        rows[first] = _mm512_unpacklo_epi64(upper, lower);
        rows[first + 1] = _mm512_unpackhi_epi64(upper, lower);
    }
    for (first, second) in [
        (0, 2),
        (1, 3),
        (4, 6),
        (5, 7),
        (0, 4),
        (1, 5),
        (2, 6),
        (3, 7),
    ] {
        let (upper, lower) = (rows[first], rows[second]);
        rows[first] = _mm512_shuffle_i64x2::<EVEN_PAIRS>(upper, lower);
        rows[second] = _mm512_shuffle_i64x2::<ODD_PAIRS>(upper, lower);
    }
    rows
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn split_lanes(addends: &Addends) -> [Entry; LANE_COUNT] {
    let limbs = [
        addends.y_plus_x.0,
        addends.y_minus_x.0,
        addends.scaled_product.0,
    ];
    let mut halves = [[_mm512_setzero_si512(); LANE_COUNT]; 2];
    halves.as_flattened_mut()[..3 * LIMB_COUNT].copy_from_slice(limbs.as_flattened());

    let [first, second] = [transpose_words(halves[0]), transpose_words(halves[1])];
    array::from_fn(|lane| [first[lane], second[lane]])
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn merge_lanes(entries: [&Entry; LANE_COUNT]) -> Addends {
    let halves = [
        transpose_words(entries.map(|entry| entry[0])),
        transpose_words(entries.map(|entry| entry[1])),
    ];
    let (elements, _) = halves.as_flattened().as_chunks();
    Addends {
        y_plus_x: Elements(elements[0]),
        y_minus_x: Elements(elements[1]),
        scaled_product: Elements(elements[2]),
    }
}

impl<const ROW_LENGTH: usize> Table<ROW_LENGTH> {
    /// A digit is at least `-ROW_LENGTH`, and below `ROW_LENGTH`.
    pub const DIGIT_BITS: u32 = ROW_LENGTH.ilog2() + 1;
    const DIGIT_MASK: u64 = (1 << Self::DIGIT_BITS) - 1;

    /// Returns the table of each lane of `points`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn build_tables(points: &AffinePoints) -> [Self; LANE_COUNT] {
        let mut row_bases = [points.to_extended(); WORD_COUNT];
        for word in 1..WORD_COUNT {
            row_bases[word] = row_bases[word - 1];
            row_bases[word].double_points(WORD_BITS);
        }

        let mut multiples = Vec::with_capacity(WORD_COUNT * ROW_LENGTH);
        for row_base in normalize_points(&row_bases) {
            let (mut multiple, addends) = (row_base.to_extended(), row_base.to_addends());
            for _ in 0..ROW_LENGTH {
                multiples.push(multiple);
                multiple.add_points(&addends);
            }
        }

        let mut tables = array::from_fn(|_| Self(Vec::with_capacity(multiples.len())));
        for multiple in normalize_points(&multiples) {
            for (table, entry) in tables.iter_mut().zip(split_lanes(&multiple.to_addends())) {
                table.0.push(entry);
            }
        }
        tables
    }

    /// Adds `ROW_LENGTH` at each digit of `scalar`, with carries, so that [`Self::get_digit`] can subtract it again.
    pub fn recode_scalar(scalar: &[u8; 32]) -> [u64; WORD_COUNT] {
        let offset = u64::MAX / Self::DIGIT_MASK * ROW_LENGTH as u64;
        let mut words = [0; WORD_COUNT];
        let mut carry = false;
        for (word, bytes) in words.iter_mut().zip(scalar.as_chunks().0) {
            (*word, carry) = u64::from_le_bytes(*bytes).carrying_add(offset, carry);
        }
        assert!(!carry, "the scalar is below the order of the base point");
        words
    }

    /// Returns the signed digit at bit `shift` of a word from [`Self::recode_scalar`].
    pub fn get_digit(word: u64, shift: u32) -> isize {
        (word >> shift & Self::DIGIT_MASK) as isize - ROW_LENGTH as isize
    }

    /// Returns the entry for the magnitude of `digit`, and any entry if that is 0.
    fn get_entry(&self, word: usize, digit: isize) -> &Entry {
        &self.0[word * ROW_LENGTH + digit.unsigned_abs().saturating_sub(1)]
    }

    /// Starts to load the entries for the digits at bit `shift` of `words` into the processor's cache.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn prefetch_entries(&self, words: &[u64; WORD_COUNT], shift: u32) {
        for (index, word) in words.iter().enumerate() {
            for cache_line in self.get_entry(index, Self::get_digit(*word, shift)) {
                _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(cache_line).cast());
            }
        }
    }

    /// Returns, in each lane, the point of its table times `digits[lane] * 2^(64 * words[lane])`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn select_multiples(
        tables: [&Self; LANE_COUNT],
        words: [usize; LANE_COUNT],
        digits: [isize; LANE_COUNT],
    ) -> Addends {
        // `y_plus_x` and `y_minus_x` are 1.
        let identity = [
            _mm512_setr_epi64(1, 0, 0, 0, 0, 1, 0, 0),
            _mm512_setzero_si512(),
        ];
        let mut entries = [&identity; LANE_COUNT];
        let mut negative_lanes = 0;
        for (lane, digit) in digits.into_iter().enumerate() {
            let entry = tables[lane].get_entry(words[lane], digit);
            entries[lane] = std::hint::select_unpredictable(digit == 0, &identity, entry);
            negative_lanes |= u8::from(digit < 0) << lane;
        }
        merge_lanes(entries).negate_lanes(negative_lanes)
    }
}
