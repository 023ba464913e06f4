//! Arithmetic modulo `p = 2^255 - 19`, on eight elements at once.

use std::arch::x86_64::{
    __m512i, _mm512_add_epi64, _mm512_and_si512, _mm512_cmpeq_epi64_mask, _mm512_madd52hi_epu64,
    _mm512_madd52lo_epu64, _mm512_mask_blend_epi64, _mm512_permutexvar_epi64, _mm512_set1_epi64,
    _mm512_setr_epi64, _mm512_setzero_si512, _mm512_slli_epi64, _mm512_srli_epi64,
    _mm512_sub_epi64, _mm512_test_epi64_mask, _mm512_xor_si512,
};

use super::LANE_COUNT;

pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const MODULUS: Limbs = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// One element in radix 2^51, with the least significant limb first.
pub type Limbs = [u64; LIMB_COUNT];
/// One bit per lane.
pub type LaneMask = u8;

/// Vector `i` holds limb `i` of each lane.
///
/// Every function accepts and returns limbs below `2^51 + 2^15`. They therefore fit the 52 bits that IFMA reads, and an
/// element is below `2p`.
#[derive(Clone, Copy)]
pub struct Elements(pub [__m512i; LIMB_COUNT]);

/// The sums of the low and of the high 52 bits of limb products, indexed by the sum of the limbs' indexes.
struct Columns {
    low: [__m512i; 2 * LIMB_COUNT],
    high: [__m512i; 2 * LIMB_COUNT],
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn broadcast_word(word: u64) -> __m512i {
    _mm512_set1_epi64(word as i64)
}

/// Returns `sum + 19 * overflow`, which folds `overflow * 2^255` into `sum`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn fold_overflow(sum: __m512i, overflow: __m512i) -> __m512i {
    let times_18 = _mm512_add_epi64(
        _mm512_slli_epi64::<4>(overflow),
        _mm512_slli_epi64::<1>(overflow),
    );
    _mm512_add_epi64(_mm512_add_epi64(sum, overflow), times_18)
}

impl Columns {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn new() -> Self {
        let zeros = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        Self {
            low: zeros,
            high: zeros,
        }
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_product(&mut self, index: usize, left: __m512i, right: __m512i) {
        self.low[index] = _mm512_madd52lo_epu64(self.low[index], left, right);
        self.high[index] = _mm512_madd52hi_epu64(self.high[index], left, right);
    }

    /// A column has at most five products, so it is below `15 * 2^52`, and below `2^61` with its overflow folded in.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn reduce_columns(mut self) -> Elements {
        // A high part has the weight 2^52, which is twice that of the next limb.
        for index in 1..2 * LIMB_COUNT {
            let high = _mm512_slli_epi64::<1>(self.high[index - 1]);
            self.low[index] = _mm512_add_epi64(self.low[index], high);
        }
        Elements::carry_limbs(|index| fold_overflow(self.low[index], self.low[index + LIMB_COUNT]))
    }
}

impl Elements {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_constant(limbs: Limbs) -> Self {
        let mut result = [_mm512_setzero_si512(); LIMB_COUNT];
        for (vector, limb) in result.iter_mut().zip(limbs) {
            *vector = broadcast_word(limb);
        }
        Self(result)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn from_limbs(lanes: [Limbs; LANE_COUNT]) -> Self {
        Self(std::array::from_fn(|index| {
            let [a, b, c, d, e, f, g, h] = lanes.map(|limbs| limbs[index] as i64);
            _mm512_setr_epi64(a, b, c, d, e, f, g, h)
        }))
    }

    /// Reads the low 255 bits of each little-endian encoding, which may exceed `p`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_bytes(encodings: [&[u8; 32]; LANE_COUNT]) -> Self {
        Self::from_limbs(encodings.map(|bytes| {
            std::array::from_fn(|index| {
                let bit_offset = index * LIMB_BITS as usize;
                let byte_offset = (bit_offset / 8).min(bytes.len() - size_of::<u64>());
                let word = bytes[byte_offset..]
                    .first_chunk()
                    .expect("a word follows byte_offset");
                u64::from_le_bytes(*word) >> (bit_offset - 8 * byte_offset) & LIMB_MASK
            })
        }))
    }

    /// Restores the bound on the limbs that `get_limb` returns, which must be below `2^61`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn carry_limbs(get_limb: impl Fn(usize) -> __m512i) -> Self {
        let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
        let mut carry = _mm512_setzero_si512();
        for (index, limb) in limbs.iter_mut().enumerate() {
            let wide = get_limb(index);
            *limb = _mm512_add_epi64(_mm512_and_si512(wide, broadcast_word(LIMB_MASK)), carry);
            carry = _mm512_srli_epi64::<LIMB_BITS>(wide);
        }
        limbs[0] = _mm512_madd52lo_epu64(limbs[0], carry, broadcast_word(19));
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self::carry_limbs(|index| _mm512_add_epi64(self.0[index], other.0[index]))
    }

    /// Adding `2p` keeps every limb of the difference positive.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self::carry_limbs(|index| {
            let minuend = _mm512_add_epi64(self.0[index], broadcast_word(2 * MODULUS[index]));
            _mm512_sub_epi64(minuend, other.0[index])
        })
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let mut columns = Columns::new();
        for left in 0..LIMB_COUNT {
            for right in 0..LIMB_COUNT {
                columns.add_product(left + right, self.0[left], other.0[right]);
            }
        }
        columns.reduce_columns()
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square(&self) -> Self {
        let mut columns = Columns::new();
        for left in 0..LIMB_COUNT {
            for right in 0..LIMB_COUNT {
                if left < right {
                    columns.add_product(left + right, self.0[left], self.0[right]);
                }
            }
        }
        for index in 0..2 * LIMB_COUNT {
            columns.low[index] = _mm512_slli_epi64::<1>(columns.low[index]);
            columns.high[index] = _mm512_slli_epi64::<1>(columns.high[index]);
        }
        for index in 0..LIMB_COUNT {
            columns.add_product(2 * index, self.0[index], self.0[index]);
        }
        columns.reduce_columns()
    }

    /// Returns `self^(2^count) * factor`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn square_and_multiply(mut self, count: u32, factor: &Self) -> Self {
        for _ in 0..count {
            self = self.square();
        }
        self.multiply(factor)
    }

    /// Returns `self^((p - 5) / 8)`, which is `self^(2^252 - 3)`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn raise_for_root(&self) -> Self {
        // `ones_N` is `self^(2^N - 1)`.
        let ones_2 = self.square_and_multiply(1, self);
        let ones_4 = ones_2.square_and_multiply(2, &ones_2);
        let ones_5 = ones_4.square_and_multiply(1, self);
        let ones_10 = ones_5.square_and_multiply(5, &ones_5);
        let ones_20 = ones_10.square_and_multiply(10, &ones_10);
        let ones_40 = ones_20.square_and_multiply(20, &ones_20);
        let ones_50 = ones_40.square_and_multiply(10, &ones_10);
        let ones_100 = ones_50.square_and_multiply(50, &ones_50);
        let ones_200 = ones_100.square_and_multiply(100, &ones_100);
        let ones_250 = ones_200.square_and_multiply(50, &ones_50);
        ones_250.square_and_multiply(2, self)
    }

    /// Returns `self^(p - 2)`, where `p - 2 = 8 * (2^252 - 3) + 3`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn invert(&self) -> Self {
        self.raise_for_root()
            .square_and_multiply(3, &self.square_and_multiply(1, self))
    }

    /// Returns `other` in the lanes of `mask`, and `self` in the remaining ones.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn blend_lanes(mut self, mask: LaneMask, other: &Self) -> Self {
        for index in 0..LIMB_COUNT {
            self.0[index] = _mm512_mask_blend_epi64(mask, self.0[index], other.0[index]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negate_lanes(&self, mask: LaneMask) -> Self {
        self.blend_lanes(mask, &Self::from_constant([0; LIMB_COUNT]).subtract(self))
    }

    /// Exchanges each lane `i` with lane `i ^ distance`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn swap_lanes(self, distance: u64) -> Self {
        let indexes = _mm512_xor_si512(
            _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7),
            broadcast_word(distance),
        );
        Self(self.0.map(|limb| _mm512_permutexvar_epi64(indexes, limb)))
    }

    /// Adds `carry`, and returns the low 255 bits of the sum in limbs of 51 bits, and the bit above them.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn propagate_carry(mut self, mut carry: __m512i) -> (Self, LaneMask) {
        for limb in &mut self.0 {
            let sum = _mm512_add_epi64(*limb, carry);
            *limb = _mm512_and_si512(sum, broadcast_word(LIMB_MASK));
            carry = _mm512_srli_epi64::<LIMB_BITS>(sum);
        }
        (self, _mm512_test_epi64_mask(carry, carry))
    }

    /// Returns the unique limbs of the residue below `p`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn to_canonical(self) -> Self {
        let (unchanged, _) = self.propagate_carry(broadcast_word(0));
        let (minus_modulus, has_reached_modulus) = self.propagate_carry(broadcast_word(19));
        unchanged.blend_lanes(has_reached_modulus, &minus_modulus)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let limbs = self.to_canonical().0.into_iter();
        limbs.fold(LaneMask::MAX, |mask, limb| {
            mask & _mm512_cmpeq_epi64_mask(limb, _mm512_setzero_si512())
        })
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_odd_lanes(&self) -> LaneMask {
        _mm512_test_epi64_mask(self.to_canonical().0[0], broadcast_word(1))
    }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    const LIMB_MAX: u64 = (1 << 51) + (1 << 15) - 1;

    fn to_integer(limbs: Limbs) -> BigUint {
        let limbs = limbs.into_iter().rev();
        limbs.fold(BigUint::ZERO, |sum, limb| (sum << LIMB_BITS) + limb)
    }

    fn extract_lane(elements: Elements, lane: usize) -> Limbs {
        // SAFETY: both types have 64 bytes, and every bit pattern is valid in each.
        let to_words =
            |vector| unsafe { std::mem::transmute::<__m512i, [u64; LANE_COUNT]>(vector) };
        elements.0.map(|vector| to_words(vector)[lane])
    }

    /// Prefers the limbs at which carries occur, which random signatures never reach.
    fn generate_limbs(random: &mut StdRng) -> Limbs {
        let mut limbs = *[[0; LIMB_COUNT], MODULUS, [LIMB_MAX; LIMB_COUNT]]
            .choose(random)
            .unwrap();
        for _ in 0..random.gen_range(0..8) {
            let any_limb = random.gen_range(0..=LIMB_MAX);
            let choices = [
                0,
                1,
                MODULUS[0] - 1,
                MODULUS[0] + 1,
                LIMB_MASK,
                LIMB_MASK + 1,
                LIMB_MAX,
                any_limb,
            ];
            *limbs.choose_mut(random).unwrap() = *choices.choose(random).unwrap();
        }
        limbs
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn compare_with_integers(operands: [[Limbs; LANE_COUNT]; 2]) {
        let modulus = to_integer(MODULUS);
        let [left, right] = operands.map(|lanes| Elements::from_limbs(lanes));
        for lane in 0..LANE_COUNT {
            let [left_value, right_value] =
                &operands.map(|lanes| to_integer(lanes[lane]) % &modulus);
            for (actual, expected) in [
                (left, left_value.clone()),
                (left.add(&right), left_value + right_value),
                (left.subtract(&right), left_value + &modulus - right_value),
                (left.multiply(&right), left_value * right_value),
                (left.square(), left_value * left_value),
                (
                    left.invert().multiply(&left),
                    u8::from(*left_value != BigUint::ZERO).into(),
                ),
            ] {
                let expected = expected % &modulus;
                assert!(
                    extract_lane(actual, lane)
                        .iter()
                        .all(|limb| *limb <= LIMB_MAX)
                );
                assert_eq!(
                    to_integer(extract_lane(actual.to_canonical(), lane)),
                    expected
                );
                assert_eq!(
                    actual.find_zero_lanes() >> lane & 1 == 1,
                    expected == BigUint::ZERO
                );
                assert_eq!(actual.find_odd_lanes() >> lane & 1 == 1, expected.bit(0));
            }
        }
    }

    #[test]
    fn arithmetic_on_extreme_limbs_equals_that_of_integers() {
        if !crate::vector::is_supported() {
            return assert_eq!(crate::check_equations(&[]), None);
        }

        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let operands =
                [[(); LANE_COUNT]; 2].map(|lanes| lanes.map(|()| generate_limbs(&mut random)));
            // SAFETY: the processor has the function's target features.
            unsafe { compare_with_integers(operands) };
        }
    }
}
