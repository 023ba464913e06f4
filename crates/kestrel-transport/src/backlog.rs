//! Enforces a limit on the total of several links' backlogs.

/// Returns the owners of the largest backlogs, without which the others total at most `total_bytes_max`.
pub fn select_largest_backlogs<T: Ord>(
    mut backlogs: Vec<(usize, T)>,
    total_bytes_max: usize,
) -> Vec<T> {
    backlogs.sort_unstable();
    let mut total_bytes = 0;
    let select_if_over_limit = |(byte_count, owner)| {
        total_bytes += byte_count;
        (total_bytes > total_bytes_max).then_some(owner)
    };
    backlogs
        .into_iter()
        .filter_map(select_if_over_limit)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_backlogs_are_selected_until_the_total_fits() {
        let backlogs = vec![(50, 1), (10, 2), (70, 3), (30, 4)];
        assert_eq!(select_largest_backlogs(backlogs.clone(), 160), [0; 0]);
        assert_eq!(select_largest_backlogs(backlogs.clone(), 159), [3]);
        assert_eq!(select_largest_backlogs(backlogs, 40), [1, 3]);
    }
}
