//! Tests of the crate's public interface. Files are written and read back with the `safetensors` crate.

mod deltas;
mod export;
mod files;
mod fixtures;
mod fuzz;
mod layouts;
mod ties;
