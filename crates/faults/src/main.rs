//! The `treering-faults` command. It exits with 1 if a promise was broken, and with 2 if it could not tell.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};
use treering_faults::{Observe, Report, Run};

/// Checks Treering's promises from outside, while real processes fail
#[derive(Parser)]
enum Command {
    Run(Run),
    Observe(Observe),
    /// Judge the history of an earlier run again
    Check {
        dir: PathBuf,
    },
}

async fn execute(command: Command) -> Result<Report> {
    let work = async {
        match command {
            Command::Run(run) => run.run().await,
            Command::Observe(observe) => observe.run().await,
            Command::Check { dir } => treering_faults::check(&dir),
        }
    };
    // Returning, unlike dying of the signal, ends the processes that the run started.
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        report = work => report,
        _ = terminate.recv() => Err(anyhow!("terminated")),
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> ExitCode {
    match execute(Command::parse()).await {
        Ok(report) => {
            print!("{report}");
            ExitCode::from(u8::from(!report.is_clean()))
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
