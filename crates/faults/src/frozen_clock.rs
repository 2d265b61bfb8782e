//! Pauses that a node's clocks do not show.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// Compiles the library that nodes preload.
pub fn build(dir: &Path) -> Result<PathBuf> {
    let source = dir.join("frozen_clock.c");
    let library = dir.join("frozen_clock.so");
    std::fs::write(&source, include_str!("frozen_clock.c"))?;
    let mut compiler = Command::new("cc");
    compiler.args(["-O2", "-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl");
    ensure!(compiler.status().context("running cc")?.success(), "cc failed");
    Ok(library)
}

/// Gives the process clocks that have missed nothing yet.
pub fn preload(command: &mut Command, library: &Path, file: &Path) -> Result<()> {
    std::fs::write(file, 0u64.to_ne_bytes())?;
    command.env("LD_PRELOAD", library).env("FROZEN_NANOS", file);
    Ok(())
}

/// The process must have been stopped for at least this long, and still be, or its clocks would step back.
pub fn hide(file: &Path, pause: Duration) -> Result<()> {
    let file = File::options().read(true).write(true).open(file)?;
    let mut missed = [0; 8];
    file.read_exact_at(&mut missed, 0)?;
    let missed = u64::from_ne_bytes(missed) + pause.as_nanos() as u64;
    Ok(file.write_all_at(&missed.to_ne_bytes(), 0)?)
}
