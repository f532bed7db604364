//! The Rust client behind a C interface. `include/tidegate.h` is made from this crate and its doc comments.
//!
//! C never holds a pointer to anything that another thread can free. Objects are named by numbers that are not
//! reused, and texts belong to the thread that asked for them. Nothing that C passes in has a type with invalid
//! values. So the only unsafe steps are those of `arguments`, which follow the caller's pointers.
//!
//! # Safety
//!
//! Every pointer that a function is given is null, or points to what its type says. Texts end in NUL.
#![allow(non_camel_case_types, unsafe_code, clippy::missing_safety_doc)]

mod arguments;
mod client;
mod endpoint;
mod handles;
mod own;
mod reports;
mod sending;
mod status;
mod texts;

pub use self::{client::*, endpoint::*, handles::*, reports::*, sending::*, status::*};

/// A timeout that never passes.
pub const TIDEGATE_FOREVER: i64 = -1;

#[cfg(test)]
mod tests {
    #[test]
    fn the_header_says_what_the_library_has() {
        let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR"));
        let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
        let made = cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs"));
        let (mut header, path) = (Vec::new(), root.join("include/tidegate.h"));
        made.generate().unwrap().write(&mut header);
        if std::env::var_os("UPDATE_HEADER").is_some() {
            std::fs::write(&path, &header).unwrap();
        }
        assert!(std::fs::read(path).unwrap() == header, "run `UPDATE_HEADER=1 cargo test -p tidegate-c`");
    }
}
