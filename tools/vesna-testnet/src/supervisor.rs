//! The task that owns one node's process, injects its faults and measures it.
//!
//! Faults may overlap. A node runs when no `stop`, `kill` or `wipe` is active, and is frozen while
//! any `pause` is. The newest active `throttle` sets its rate.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::mpsc;
use vesna_node::ContentHash;
use vesna_node::provision::discard_volatile_state;
use vesna_scenario::{Fault, FaultAction, FaultPhase, HistoryEvent, NodeStats};

use crate::client::Client;
use crate::line::{Counter, LineControl};
use crate::operations::find_download;
use crate::session::Session;
use crate::setup::{LocalNode, corrupt_file};
use crate::usage::ProcessUsage;

/// How often usage is read. It bounds what is lost if a process crashes.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

/// An instruction to a supervisor. Closing the channel kills the node.
pub(crate) enum Instruction {
    /// Sets the CPU and traffic counters to 0.
    ResetUsage,
    /// Records the `node_stats` event.
    RecordUsage,
    /// Stops the node for the rest of the run. It gets no `node_stats` event.
    GoOffline,
    /// Begins a fault. A `corrupt_file` comes with the copy to damage.
    Begin(Fault, Option<FileCopy>),
    End(Fault),
}

/// A node's copy of a file.
pub(crate) enum FileCopy {
    Shared(PathBuf),
    Downloaded(ContentHash),
}

pub(crate) struct Supervisor {
    node: LocalNode,
    session: Arc<Session>,
    log_path: PathBuf,
    control: LineControl,
    child: Option<Child>,
    /// Whether the process was told to end, or none has been started. A crashed node stays down.
    is_exit_expected: bool,
    is_wipe_pending: bool,
    is_offline: bool,
    active_faults: Vec<Fault>,
    /// The usage of the current process, as last read.
    usage: ProcessUsage,
    /// The usage of the earlier processes, less the CPU time before time 0.
    earlier_usage: ProcessUsage,
}

impl Supervisor {
    pub(crate) fn new(node: LocalNode, session: Arc<Session>, log_path: PathBuf) -> Result<Self> {
        let control = LineControl::open(&node.paths.line_control, node.settings.friends.len())?;
        control.clear_cuts();
        Ok(Self {
            node,
            session,
            log_path,
            control,
            child: None,
            is_exit_expected: true,
            is_wipe_pending: false,
            is_offline: false,
            active_faults: Vec::new(),
            usage: ProcessUsage::default(),
            earlier_usage: ProcessUsage::default(),
        })
    }

    /// Starts the node and follows `instructions`. The process has ended when this returns.
    ///
    /// A node that exits by itself before time 0 is an error.
    pub(crate) async fn run(
        mut self,
        mut instructions: mpsc::UnboundedReceiver<Instruction>,
    ) -> Result<()> {
        let mut sample_timer = tokio::time::interval(SAMPLE_INTERVAL);
        loop {
            self.apply_active_faults()?;
            tokio::select! {
                instruction = instructions.recv() => match instruction {
                    Some(instruction) => self.follow_instruction(instruction)?,
                    None => break,
                },
                Some(status) = wait_for_exit(&mut self.child) => self.handle_exit(status?)?,
                _ = sample_timer.tick() => self.sample_usage(),
            }
        }
        if let Some(child) = &mut self.child {
            child.kill().await?;
        }
        if fs::metadata(&self.log_path)?.len() == 0 {
            fs::remove_file(&self.log_path)?;
        }
        Ok(())
    }

    fn follow_instruction(&mut self, instruction: Instruction) -> Result<()> {
        self.sample_usage();
        match instruction {
            Instruction::ResetUsage => {
                self.earlier_usage.cpu_s = -self.usage.cpu_s;
                self.control.reset_counters();
            }
            Instruction::GoOffline => {
                self.is_offline = true;
                self.terminate(Signal::TERM)?;
            }
            Instruction::RecordUsage if self.is_offline => {}
            Instruction::RecordUsage => self.session.recorder.record_event(|t_s| {
                HistoryEvent::NodeStats(NodeStats {
                    node: self.session.node,
                    t_s,
                    cpu_s: ((self.earlier_usage.cpu_s + self.usage.cpu_s) * 100.0).round() / 100.0,
                    peak_rss_bytes: self
                        .earlier_usage
                        .peak_rss_bytes
                        .max(self.usage.peak_rss_bytes),
                    sent_bytes: self.control.get(Counter::SentBytes),
                    received_bytes: self.control.get(Counter::ReceivedBytes),
                })
            }),
            Instruction::Begin(fault, copy) => self.begin_fault(fault, copy)?,
            Instruction::End(fault) => self.end_fault(&fault)?,
        }
        Ok(())
    }

    fn begin_fault(&mut self, fault: Fault, copy: Option<FileCopy>) -> Result<()> {
        record_fault(&self.session, fault.action, FaultPhase::Begin);
        match fault.action {
            FaultAction::Stop => self.terminate(Signal::TERM)?,
            FaultAction::Kill | FaultAction::Wipe => self.terminate(Signal::KILL)?,
            FaultAction::Pause => self.send_signal(Signal::STOP)?,
            FaultAction::Cut => {
                _ = self.find_cut_count(&fault).map(|count| count.fetch_add(1, Relaxed))
            }
            FaultAction::Throttle => {}
            FaultAction::RotateKey | FaultAction::CorruptFile => {
                tokio::spawn(inject_instant_fault(self.session.clone(), fault.action, copy));
                return Ok(());
            }
        }
        self.is_wipe_pending |= fault.action == FaultAction::Wipe;
        self.active_faults.push(fault);
        Ok(())
    }

    fn end_fault(&mut self, fault: &Fault) -> Result<()> {
        let Some(index) = self.active_faults.iter().position(|active| active == fault) else {
            return Ok(());
        };
        self.active_faults.remove(index);
        match fault.action {
            FaultAction::Pause if !self.is_active(FaultAction::Pause) => {
                self.send_signal(Signal::CONT)?;
            }
            FaultAction::Cut => {
                _ = self.find_cut_count(fault).map(|count| count.fetch_sub(1, Relaxed))
            }
            _ => {}
        }
        record_fault(&self.session, fault.action, FaultPhase::End);
        Ok(())
    }

    /// Sets the line's rate, and starts the process if it should run and does not.
    fn apply_active_faults(&mut self) -> Result<()> {
        let throttle =
            self.active_faults.iter().rfind(|fault| fault.action == FaultAction::Throttle);
        let up_kbit = throttle.and_then(|fault| fault.up_kbit);
        self.control.set_up_kbit(up_kbit.unwrap_or(self.node.settings.line.up_kbit));

        use FaultAction::{Kill, Pause, Stop, Wipe};
        let is_held_down =
            [Stop, Kill, Wipe, Pause].into_iter().any(|action| self.is_active(action));
        if self.child.is_some() || is_held_down || self.is_offline || !self.is_exit_expected {
            return Ok(());
        }
        if std::mem::take(&mut self.is_wipe_pending) {
            discard_volatile_state(&self.node.paths.data)?;
            match fs::remove_dir_all(&self.node.paths.downloads) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        // `/proc/self/exe` stays valid if the binary is rebuilt during the run.
        let child = Command::new("/proc/self/exe")
            .arg0("vesna-testnet")
            .arg("node")
            .arg(&self.node.paths.root)
            .arg(std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(&self.log_path)?)
            // A terminal's SIGINT must reach only the harness.
            .process_group(0)
            .kill_on_drop(true)
            .spawn();
        self.child =
            Some(child.with_context(|| format!("cannot start node {}", self.session.node))?);
        self.is_exit_expected = false;
        Ok(())
    }

    fn handle_exit(&mut self, status: ExitStatus) -> Result<()> {
        self.child = None;
        let usage = std::mem::take(&mut self.usage);
        self.earlier_usage.cpu_s += usage.cpu_s;
        self.earlier_usage.peak_rss_bytes =
            self.earlier_usage.peak_rss_bytes.max(usage.peak_rss_bytes);
        // A process that a signal ended has no exit code.
        if !self.is_exit_expected || status.code().is_some_and(|code| code != 0) {
            let log = fs::read_to_string(&self.log_path).unwrap_or_default();
            let excerpt = log.lines().take(3).collect::<Vec<_>>().join(" | ");
            let message = format!("node {} crashed ({status}): {excerpt}", self.session.node);
            anyhow::ensure!(self.session.recorder.get_time_s() > 0.0, message);
            self.session.recorder.warn(message);
            let node = self.session.node;
            self.session.recorder.record_event(|t_s| HistoryEvent::Crashed { node, t_s });
        }
        Ok(())
    }

    fn is_active(&self, action: FaultAction) -> bool {
        self.active_faults.iter().any(|fault| fault.action == action)
    }

    /// Returns `None` if the cut's peer is not a friend: the two exchange no packets anyway.
    fn find_cut_count(&self, fault: &Fault) -> Option<&std::sync::atomic::AtomicU64> {
        let friend_index = match fault.peer {
            Some(peer) => {
                Some(self.node.settings.friends.iter().position(|friend| friend.0 == peer)?)
            }
            None => None,
        };
        Some(self.control.get_cut_count(friend_index))
    }

    fn terminate(&mut self, signal: Signal) -> io::Result<()> {
        self.is_exit_expected = true;
        self.send_signal(signal)
    }

    fn send_signal(&self, signal: Signal) -> io::Result<()> {
        let pid = self.child.as_ref().and_then(|child| Pid::from_raw(child.id()? as i32));
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    fn sample_usage(&mut self) {
        let usage = self.child.as_ref().and_then(|child| ProcessUsage::read(child.id()?));
        self.usage = usage.unwrap_or(self.usage);
    }
}

async fn wait_for_exit(child: &mut Option<Child>) -> Option<io::Result<ExitStatus>> {
    Some(child.as_mut()?.wait().await)
}

/// Damages `copy` or, without one, rotates the route key. Both wait for the node if they need it.
async fn inject_instant_fault(session: Arc<Session>, action: FaultAction, copy: Option<FileCopy>) {
    let outcome = async {
        let path = match copy {
            None => {
                let rotate = async |client: Arc<Client>| client.post("/api/rotate-key", &()).await;
                return Ok(session.retry_request(rotate).await.map(drop)?);
            }
            Some(FileCopy::Shared(path)) => path,
            Some(FileCopy::Downloaded(hash)) => {
                let download =
                    session.retry_request(async |client| find_download(&client, hash).await);
                download
                    .await?
                    .and_then(|download| download.path)
                    .context("the node has no copy")?
            }
        };
        anyhow::Ok(corrupt_file(&path)?)
    };
    if let Err(error) = outcome.await {
        session.recorder.warn(format!("{action:?} failed on node {}: {error}", session.node));
    }
    record_fault(&session, action, FaultPhase::End);
}

fn record_fault(session: &Session, action: FaultAction, phase: FaultPhase) {
    let node = session.node;
    session.recorder.record_event(|t_s| HistoryEvent::Fault { t_s, action, node, phase });
}
