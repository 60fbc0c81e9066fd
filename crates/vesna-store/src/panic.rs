//! Confines the panics of third-party parsers, which read files that strangers have made.
//!
//! The parsers run in a child process, but one that panics must not cost the others' results. So a
//! binary that uses this crate must not be built with `panic = "abort"`.

use std::cell::Cell;
use std::panic::{self, UnwindSafe};

thread_local! {
    static IS_CONFINED: Cell<bool> = const { Cell::new(false) };
}

/// Makes every panic abort the process, except one in the parser of a shared file.
///
/// Without this, a panic ends only its own thread and leaves a node that half works.
pub fn install_panic_hook() {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if !IS_CONFINED.get() {
            report_panic(info);
            std::process::abort();
        }
    }));
}

/// Returns the result of `parse`, or `None` if it panics.
pub(crate) fn catch_panic<T>(parse: impl FnOnce() -> T + UnwindSafe) -> Option<T> {
    IS_CONFINED.set(true);
    let result = panic::catch_unwind(parse);
    IS_CONFINED.set(false);
    result.ok()
}
