//! An experiment: fewer paths for a stop, chosen by environment variables.

use std::sync::LazyLock;

fn setting(name: &str) -> usize {
    std::env::var(name).map_or(3, |count| count.parse().expect("a count"))
}

/// How many replicas get a stop at the first try.
pub(crate) static COPIES: LazyLock<usize> = LazyLock::new(|| setting("TIDEGATE_COPIES"));
/// None, the two followers, or all three.
pub(crate) static VOUCHERS: LazyLock<usize> = LazyLock::new(|| setting("TIDEGATE_VOUCHERS"));
