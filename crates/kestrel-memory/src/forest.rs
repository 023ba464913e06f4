//! Ordered maps from `u64` keys to slots: B+ trees whose nodes share one slab.
//!
//! Unlike those of a `BTreeMap`, the nodes lie in huge pages, and a descent can be prefetched one node at a time.

use crate::{NO_SLOT, Slab, Slot, prefetch_line};

/// It makes a node four cache lines.
const ENTRY_COUNT_MAX: usize = 20;
/// For every node but a root. It is far below half, so that a key that comes and goes splits and merges nothing.
const ENTRY_COUNT_MIN: usize = 5;
const CACHE_LINE_BYTES: usize = 64;

/// In a branch, each value is a child and its key is an upper bound of that child's keys. The last key of a branch
/// equals the branch's own upper bound.
#[repr(C, align(256))]
struct Node {
    length: u32,
    is_leaf: bool,
    /// The following node of the same depth, or [`NO_SLOT`].
    next: Slot,
    /// Ascending. The unused ones are `u64::MAX`, so that a search need not depend on `length`.
    keys: [u64; ENTRY_COUNT_MAX],
    values: [Slot; ENTRY_COUNT_MAX],
}

const _: () = assert!(size_of::<Node>() == 256);

impl Node {
    fn new(is_leaf: bool) -> Self {
        Self {
            length: 0,
            is_leaf,
            next: NO_SLOT,
            keys: [u64::MAX; _],
            values: [NO_SLOT; _],
        }
    }

    #[inline(always)]
    fn get_length(&self) -> usize {
        self.length as usize
    }

    fn get_last_key(&self) -> u64 {
        self.keys[self.get_length() - 1]
    }

    /// Returns the index of the first key that is at least `key`.
    #[inline(always)]
    fn find_index(&self, key: u64) -> usize {
        self.keys.partition_point(|other| *other < key)
    }

    /// The node must not be full.
    #[inline(always)]
    fn insert_entry(&mut self, index: usize, key: u64, value: Slot) {
        self.keys.copy_within(index..ENTRY_COUNT_MAX - 1, index + 1);
        self.values
            .copy_within(index..ENTRY_COUNT_MAX - 1, index + 1);
        self.keys[index] = key;
        self.values[index] = value;
        self.length += 1;
    }

    #[inline(always)]
    fn remove_entry(&mut self, index: usize) -> (u64, Slot) {
        let entry = (self.keys[index], self.values[index]);
        self.keys.copy_within(index + 1.., index);
        self.values.copy_within(index + 1.., index);
        self.keys[ENTRY_COUNT_MAX - 1] = u64::MAX;
        self.length -= 1;
        entry
    }

    /// Moves entries to or from the following node, `right`, until this one has `length`.
    fn balance_entries(&mut self, right: &mut Self, length: usize) {
        while self.get_length() < length {
            let (key, value) = right.remove_entry(0);
            self.insert_entry(self.get_length(), key, value);
        }
        while self.get_length() > length {
            let (key, value) = self.remove_entry(self.get_length() - 1);
            right.insert_entry(0, key, value);
        }
    }
}

/// One map of a [`Forest`]. An empty one has no node, so it may be dropped.
pub struct Tree {
    root: Slot,
    length: u32,
}

impl Default for Tree {
    fn default() -> Self {
        Self {
            root: NO_SLOT,
            length: 0,
        }
    }
}

impl Tree {
    pub fn get_length(&self) -> usize {
        self.length as usize
    }
}

/// A prefetch of the nodes on the path to a key. It is valid until the forest changes.
#[derive(Clone, Copy)]
pub struct Descent {
    node: Slot,
    key: u64,
}

/// The slots of its nodes influence no result.
#[derive(Default)]
pub struct Forest {
    nodes: Slab<Node>,
}

impl Forest {
    /// `key` must not be in `tree`.
    pub fn insert_entry(&mut self, tree: &mut Tree, key: u64, value: Slot) {
        tree.length += 1;
        if tree.root == NO_SLOT {
            tree.root = self.nodes.insert(Node::new(true));
        } else if self.nodes[tree.root].get_length() == ENTRY_COUNT_MAX {
            let mut root = Node::new(false);
            root.insert_entry(0, u64::MAX, tree.root);
            tree.root = self.nodes.insert(root);
        }

        // A full node is split before the descent enters it, so its parent has capacity.
        let mut slot = tree.root;
        loop {
            let node = &mut self.nodes[slot];
            let index = node.find_index(key);
            if node.is_leaf {
                return node.insert_entry(index, key, value);
            }

            let child = node.values[index];
            if self.nodes[child].get_length() == ENTRY_COUNT_MAX {
                self.split_child(slot, index);
            } else {
                slot = child;
            }
        }
    }

    #[cold]
    fn split_child(&mut self, parent: Slot, index: usize) {
        let left_slot = self.nodes[parent].values[index];
        let left = &mut self.nodes[left_slot];
        let mut right = Node {
            next: left.next,
            ..Node::new(left.is_leaf)
        };
        left.balance_entries(&mut right, ENTRY_COUNT_MAX / 2);
        let left_bound = left.get_last_key();

        let right_slot = self.nodes.insert(right);
        self.nodes[left_slot].next = right_slot;
        let parent = &mut self.nodes[parent];
        parent.values[index] = right_slot;
        parent.insert_entry(index, left_bound, left_slot);
    }

    /// `key` must be in `tree`.
    pub fn remove_entry(&mut self, tree: &mut Tree, key: u64) {
        tree.length -= 1;
        self.remove_below(tree.root, key);

        let root = &self.nodes[tree.root];
        let successor = match (root.is_leaf, root.length) {
            (true, 0) => NO_SLOT,
            (false, 1) => root.values[0],
            _ => return,
        };
        self.nodes
            .release(std::mem::replace(&mut tree.root, successor));
    }

    /// Returns the remaining length of the node at `slot`.
    fn remove_below(&mut self, slot: Slot, key: u64) -> usize {
        let node = &mut self.nodes[slot];
        let index = node.find_index(key);
        if node.is_leaf {
            let (removed_key, _) = node.remove_entry(index);
            assert_eq!(removed_key, key, "the removed key is in the tree");
            return node.get_length();
        }

        let child = node.values[index];
        if self.remove_below(child, key) < ENTRY_COUNT_MIN {
            self.balance_children(slot, index.saturating_sub(1));
        }
        self.nodes[slot].get_length()
    }

    /// Merges the children `index` and `index + 1` of `parent`, or gives them equal lengths.
    #[cold]
    fn balance_children(&mut self, parent: Slot, index: usize) {
        let [left_slot, right_slot] =
            [0, 1].map(|offset| self.nodes[parent].values[index + offset]);
        let mut right = std::mem::replace(&mut self.nodes[right_slot], Node::new(true));
        let left = &mut self.nodes[left_slot];
        let total_length = left.get_length() + right.get_length();
        if total_length > ENTRY_COUNT_MAX - ENTRY_COUNT_MIN {
            left.balance_entries(&mut right, total_length / 2);
            self.nodes[parent].keys[index] = self.nodes[left_slot].get_last_key();
            self.nodes[right_slot] = right;
            return;
        }

        left.balance_entries(&mut right, total_length);
        left.next = right.next;
        self.nodes.release(right_slot);
        let parent = &mut self.nodes[parent];
        parent.remove_entry(index);
        parent.values[index] = left_slot;
    }

    /// Iterates over the entries of `tree` whose keys are at least `first_key`, in ascending order.
    #[inline]
    pub fn iter_entries<'a>(
        &'a self,
        tree: &Tree,
        first_key: u64,
    ) -> impl Iterator<Item = (u64, Slot)> + use<'a> {
        let mut node = self.nodes.get(tree.root);
        while let Some(branch) = node.filter(|node| !node.is_leaf) {
            node = self.nodes.get(branch.values[branch.find_index(first_key)]);
        }

        let mut index = node.map_or(0, |leaf| leaf.find_index(first_key));
        std::iter::from_fn(move || {
            if index == node?.get_length() {
                node = self.nodes.get(node?.next);
                index = 0;
            }
            index += 1;
            node.map(|leaf| (leaf.keys[index - 1], leaf.values[index - 1]))
        })
    }

    /// Starts loading the root of `tree`, if it has one.
    #[inline(always)]
    pub fn begin_descent(&self, tree: &Tree, key: u64) -> Option<Descent> {
        self.prefetch_node(self.nodes.get(tree.root)?);
        Some(Descent {
            node: tree.root,
            key,
        })
    }

    /// Starts loading the next node. Returns false if the descent had reached its leaf.
    #[inline(always)]
    pub fn advance_descent(&self, descent: &mut Descent) -> bool {
        let node = &self.nodes[descent.node];
        if node.is_leaf {
            return false;
        }
        descent.node = node.values[node.find_index(descent.key)];
        self.prefetch_node(&self.nodes[descent.node]);
        true
    }

    #[inline(always)]
    fn prefetch_node(&self, node: &Node) {
        for offset in (0..size_of::<Node>()).step_by(CACHE_LINE_BYTES) {
            prefetch_line(std::ptr::from_ref(node).wrapping_byte_add(offset));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Inserts `key` or removes it, in both maps.
    fn toggle_key(
        forest: &mut Forest,
        (tree, expected): &mut (Tree, BTreeMap<u64, Slot>),
        key: u64,
    ) {
        if expected.remove(&key).is_some() {
            forest.remove_entry(tree, key);
        } else {
            expected.insert(key, key as Slot);
            forest.insert_entry(tree, key, key as Slot);
        }
        assert_eq!(tree.get_length(), expected.len());

        for first_key in [0, key.saturating_sub(3), key, u64::MAX] {
            let expected = expected
                .range(first_key..)
                .map(|(key, value)| (*key, *value));
            assert!(
                forest
                    .iter_entries(tree, first_key)
                    .take(3)
                    .eq(expected.take(3))
            );
        }
        if let Some(mut descent) = forest.begin_descent(tree, key) {
            while forest.advance_descent(&mut descent) {}
            let leaf = &forest.nodes[descent.node];
            assert_eq!(
                leaf.keys[..leaf.get_length()].contains(&key),
                expected.contains_key(&key)
            );
        }
    }

    #[test]
    fn trees_equal_ordered_maps_and_keep_no_sparse_nodes() {
        let mut random = StdRng::seed_from_u64(0);
        let mut forest = Forest::default();
        let mut maps: [(Tree, BTreeMap<u64, Slot>); 2] = Default::default();
        let ascending: Vec<u64> = (0..3000).chain(u64::MAX - 2999..=u64::MAX).collect();
        let descending = Vec::from_iter(ascending.iter().rev().copied());
        let mut shuffled = ascending.clone();
        shuffled.shuffle(&mut random);

        for keys in [
            &ascending,
            &shuffled,
            &descending,
            &ascending,
            &shuffled,
            &descending,
        ] {
            for (index, &key) in keys.iter().enumerate() {
                toggle_key(&mut forest, &mut maps[0], key);
                toggle_key(&mut forest, &mut maps[1], random.gen_range(0..500));
                let entry_count = maps[0].1.len() + maps[1].1.len();
                assert!(forest.nodes.get_count() <= 2 + entry_count / (ENTRY_COUNT_MIN - 1));
                for (tree, expected) in maps.iter().filter(|_| index % 500 == 0) {
                    assert!(forest.iter_entries(tree, 0).eq(expected.clone()));
                }
            }
        }

        for key in Vec::from_iter(maps[1].1.keys().copied()) {
            toggle_key(&mut forest, &mut maps[1], key);
        }
        assert_eq!(forest.nodes.get_count(), 0);
    }
}
