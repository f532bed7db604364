//! The first release: a node, with all the standard commands.

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    tidegate::main(terminal::app())
}
