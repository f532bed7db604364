//! Starts the program's code on a huge page. `src/code.rs` says why.

fn main() {
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000,-z,separate-code");
}
