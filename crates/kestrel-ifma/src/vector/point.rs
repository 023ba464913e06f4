//! Points of the curve `-x^2 + y^2 = 1 + d x^2 y^2`, eight at once.
//!
//! The formulas and their letters are those of RFC 8032, section 5.1. They are complete, so they also hold for the
//! identity and for points of small or mixed order.

use super::LANE_COUNT;
use super::field::{Elements, LaneMask, Limbs};

const ZERO: Limbs = [0, 0, 0, 0, 0];
const ONE: Limbs = [1, 0, 0, 0, 0];
/// `d = -121665 / 121666`.
const CURVE_D: Limbs = [
    0x3_4dca_1359_78a3,
    0x1_a828_3b15_6ebd,
    0x5_e7a2_6001_c029,
    0x7_39c6_63a0_3cbb,
    0x5_2036_cee2_b6ff,
];
/// `2^((p - 1) / 4)`.
const ROOT_OF_MINUS_ONE: Limbs = [
    0x6_1b27_4a0e_a0b0,
    0xd5a5_fc8f_189d,
    0x7_ef5e_9cbd_0c60,
    0x7_8595_a680_4c9e,
    0x2_b832_4804_fc1d,
];
/// The cofactor is 8.
const COFACTOR_BITS: u32 = 3;

#[derive(Clone, Copy)]
pub struct AffinePoints {
    x: Elements,
    y: Elements,
}

/// Affine points, as the factors that an addition needs.
pub struct Addends {
    pub y_plus_x: Elements,
    pub y_minus_x: Elements,
    /// `2 d x y`.
    pub scaled_product: Elements,
}

/// Extended coordinates: the point is `(x / z, y / z)`, and `t = x y / z`.
#[derive(Clone, Copy)]
pub struct Points {
    x: Elements,
    y: Elements,
    z: Elements,
    t: Elements,
}

impl AffinePoints {
    /// Returns `None` if any encoding is not on the curve. As ZIP 215 requires, it accepts a `y` of at least `p`, and a
    /// set sign bit for `x = 0`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_bytes(encodings: [&[u8; 32]; LANE_COUNT]) -> Option<Self> {
        let one = Elements::from_constant(ONE);
        let y = Elements::from_bytes(encodings);
        let y_squared = y.square();
        let u = y_squared.subtract(&one);
        let v = y_squared
            .multiply(&Elements::from_constant(CURVE_D))
            .add(&one);

        // If `u / v` is a square, then `candidate^2` is `u / v` or its negative.
        let candidate = u.multiply(&v).raise_for_root().multiply(&u);
        let product = candidate.square().multiply(&v);
        let is_root = product.subtract(&u).find_zero_lanes();
        let is_root_of_negative = product.add(&u).find_zero_lanes();
        if is_root | is_root_of_negative != LaneMask::MAX {
            return None;
        }

        let corrected = candidate.multiply(&Elements::from_constant(ROOT_OF_MINUS_ONE));
        let root = corrected.blend_lanes(is_root, &candidate);
        let signs = encodings
            .iter()
            .rev()
            .fold(0, |mask, bytes| mask << 1 | bytes[31] >> 7);
        let x = root.negate_lanes(root.find_odd_lanes() ^ signs);
        Some(Self { x, y })
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_addends(self) -> Addends {
        self.to_extended().to_addends()
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_extended(self) -> Points {
        Points {
            x: self.x,
            y: self.y,
            z: Elements::from_constant(ONE),
            t: self.x.multiply(&self.y),
        }
    }
}

impl Addends {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negate_lanes(&self, mask: LaneMask) -> Self {
        Self {
            y_plus_x: self.y_plus_x.blend_lanes(mask, &self.y_minus_x),
            y_minus_x: self.y_minus_x.blend_lanes(mask, &self.y_plus_x),
            scaled_product: self.scaled_product.negate_lanes(mask),
        }
    }
}

impl Points {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn create_identity() -> Self {
        AffinePoints {
            x: Elements::from_constant(ZERO),
            y: Elements::from_constant(ONE),
        }
        .to_extended()
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add_points(&mut self, other: &Addends) {
        let a = self.y.subtract(&self.x).multiply(&other.y_minus_x);
        let b = self.y.add(&self.x).multiply(&other.y_plus_x);
        let c = self.t.multiply(&other.scaled_product);
        let d = self.z.add(&self.z);
        let (e, f, g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));

        self.x = e.multiply(&f);
        self.y = g.multiply(&h);
        self.z = f.multiply(&g);
        self.t = e.multiply(&h);
    }

    /// The result is that of the affine points, times `z`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn to_addends(self) -> Addends {
        let product = self.t.multiply(&Elements::from_constant(CURVE_D));
        Addends {
            y_plus_x: self.y.add(&self.x),
            y_minus_x: self.y.subtract(&self.x),
            scaled_product: product.add(&product),
        }
    }

    /// Adds the point in lane `i ^ distance` to that in each lane `i`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add_swapped_lanes(&mut self, distance: u64) {
        let [x, y, z, t] =
            [self.x, self.y, self.z, self.t].map(|elements| elements.swap_lanes(distance));
        // The addition formula has `z` only in the product of both points' `z`.
        self.z = self.z.multiply(&z);
        self.add_points(&Self { x, y, z, t }.to_addends());
    }

    /// Multiplies the points by `2^count`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn double_points(&mut self, count: u32) {
        for remaining_count in (0..count).rev() {
            let (a, b, z_squared) = (self.x.square(), self.y.square(), self.z.square());
            let h = a.add(&b);
            let e = h.subtract(&self.x.add(&self.y).square());
            let g = a.subtract(&b);
            let f = z_squared.add(&z_squared).add(&g);

            self.x = e.multiply(&f);
            self.y = g.multiply(&h);
            self.z = f.multiply(&g);
            // Only an addition reads `t`.
            if remaining_count == 0 {
                self.t = e.multiply(&h);
            }
        }
    }

    /// Returns whether the cofactor times each point is the identity.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn has_only_small_orders(mut self) -> bool {
        self.double_points(COFACTOR_BITS);
        self.x.find_zero_lanes() & self.y.subtract(&self.z).find_zero_lanes() == LaneMask::MAX
    }
}

/// Divides all of `points` by their `z`, with one inversion.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn normalize_points(points: &[Points]) -> Vec<AffinePoints> {
    let mut product = Elements::from_constant(ONE);
    let mut prefix_products = Vec::with_capacity(points.len());
    for point in points {
        prefix_products.push(product);
        product = product.multiply(&point.z);
    }

    let mut product_inverse = product.invert();
    let mut normalized = Vec::with_capacity(points.len());
    for (point, prefix_product) in points.iter().zip(&prefix_products).rev() {
        let z_inverse = product_inverse.multiply(prefix_product);
        product_inverse = product_inverse.multiply(&point.z);
        normalized.push(AffinePoints {
            x: point.x.multiply(&z_inverse),
            y: point.y.multiply(&z_inverse),
        });
    }
    normalized.reverse();
    normalized
}
