//! `cluster recover`.

use std::collections::{BTreeMap, HashSet};
use std::io::{IsTerminal, Write};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tailwater_server::RecoveryPlan;
use tailwater_types::{LogIndex, NodeId};

use super::{BULK_REQUEST_TIMEOUT, ClusterClient, read_body};

const CONFIRMATION: &str = "recover";
const NOTHING_TO_RECOVER: &str = "Every group can elect a leader. There is nothing to recover.";

/// How the plan is confirmed.
#[derive(clap::Args)]
pub(super) struct RecoverArgs {
    /// Carry out the plan with this ID, which an earlier run has shown, without asking
    #[arg(long, value_name = "PLAN_ID")]
    confirm: Option<String>,
    /// Print the unconfirmed operations that earlier recoveries have saved, as JSON lines, and change nothing
    #[arg(long, conflicts_with = "confirm")]
    pub(super) export: bool,
}

impl ClusterClient {
    /// Prints the plan, carries it out once it is confirmed, and returns the result.
    pub(super) fn recover_groups(&self, args: RecoverArgs) -> anyhow::Result<String> {
        let url = format!("{}/recover", self.base_url);
        let request = self.agent.get(&url).config().timeout_global(Some(BULK_REQUEST_TIMEOUT)).build();
        let body = read_body(request.call()).with_context(|| format!("GET {url} failed"))?;
        let plan: RecoveryPlan =
            serde_json::from_str(&body).with_context(|| format!("{url} did not return a plan"))?;
        if !plan.groups.is_empty() {
            writeln!(std::io::stdout(), "{}", format_plan(&plan))?;
            confirm_plan(&plan.plan_id, args.confirm.as_deref())?;
        }
        // An empty plan still finishes an interrupted recovery.
        let result =
            self.post_operation("recover", json!({ "plan_id": plan.plan_id }), BULK_REQUEST_TIMEOUT)?;
        Ok(match plan.groups.len() {
            0 if result["epoch"] == 0 => NOTHING_TO_RECOVER.into(),
            0 => format!("{NOTHING_TO_RECOVER} The last recovery has epoch {}.", result["epoch"]),
            group_count => format!(
                "Recovered {group_count} groups in epoch {}. Each has one replica until others are added: see `tailwater cluster status`.\n\
                 `tailwater cluster recover --export` prints the unconfirmed operations and their streams.",
                result["epoch"]
            ),
        })
    }

    /// Prints each saved operation once, although the objects of one group can overlap.
    pub(super) fn export_unconfirmed(&self) -> anyhow::Result<()> {
        crate::standard_descriptors::require_open_output()?;
        let get_body = |suffix: &str| {
            let url = format!("{}/recover/unconfirmed{suffix}", self.base_url);
            read_body(self.agent.get(&url).call()).with_context(|| format!("GET {url} failed"))
        };
        let mut listing: Value = serde_json::from_str(&get_body("")?)?;
        let (mut printed_entries, mut output) = (HashSet::new(), std::io::stdout().lock());
        for name in serde_json::from_value::<Vec<String>>(listing["objects"].take())? {
            for line in get_body(&format!("/{name}"))?.lines() {
                if printed_entries.insert(serde_json::from_str::<Value>(line)?["entry"].to_string()) {
                    writeln!(output, "{line}")?;
                }
            }
        }
        Ok(())
    }
}

fn confirm_plan(plan_id: &str, confirmed_id: Option<&str>) -> anyhow::Result<()> {
    if let Some(confirmed_id) = confirmed_id {
        ensure!(
            confirmed_id == plan_id,
            "nothing was changed: the plan is now {plan_id}, not {confirmed_id}"
        );
        return Ok(());
    }
    ensure!(std::io::stdin().is_terminal(), "nothing was changed; to proceed, add --confirm {plan_id}");
    write!(std::io::stderr(), "Type \"{CONFIRMATION}\" to proceed: ")?;
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim().eq_ignore_ascii_case(CONFIRMATION), "nothing was changed");
    Ok(())
}

fn format_nodes(nodes: &[NodeId]) -> String {
    let names: Vec<_> = nodes.iter().map(NodeId::to_string).collect();
    if names.is_empty() { "none".into() } else { names.join(",") }
}

fn format_plan(plan: &RecoveryPlan) -> String {
    let mut group_counts = BTreeMap::<_, usize>::new();
    for group in &plan.groups {
        let mut missing_voters = group.missing_voters.clone();
        missing_voters.sort_unstable();
        let loss = match (group.last_entry.index, group.unconfirmed.operation_count) {
            (LogIndex::ZERO, _) => "ALL STREAMS: no replica survives",
            _ if plan.missing_objects.contains_key(&group.group) => {
                "UPLOADED BYTES of any age, and changes that the survivor lacks"
            }
            (_, 1..) => "changes that the survivor lacks, and unconfirmed operations",
            _ => "changes that the survivor lacks",
        };
        *group_counts.entry((group.survivor, missing_voters, loss)).or_default() += 1;
    }
    let format_row = |[groups, survivor, missing, loss]: [&str; 4]| {
        format!("{groups:>6}  {survivor:<8}  {missing:<14}  {loss}")
    };
    let cause = if plan.is_superseded {
        "may be outdated, because the cluster is superseded"
    } else {
        "have no quorum"
    };
    let mut lines = vec![
        format!("Plan {}: {} groups {cause}.", plan.plan_id, plan.groups.len()),
        format!("Unreachable nodes: {}\n", format_nodes(&plan.unreachable_nodes)),
        format_row(["GROUPS", "SURVIVOR", "MISSING VOTERS", "MAY BE LOST"]),
    ];
    for ((survivor, missing_voters, loss), group_count) in group_counts {
        lines.push(format_row([
            &group_count.to_string(),
            &survivor.to_string(),
            &format_nodes(&missing_voters),
            loss,
        ]));
    }
    if plan.groups.iter().any(|group| group.last_entry.index == LogIndex::ZERO) {
        lines.push(
            "\nA group without a surviving replica starts EMPTY. To keep its uploaded bytes, do not recover: stop all\n\
             nodes and run `tailwater cluster restore` on empty ones. A node keeps the corrupt files in\n\
             quarantine/ of its data directory until you set tiering.accepted_epoch."
                .into(),
        );
    }
    if let Some(path) = plan.missing_objects.values().next() {
        lines.push(format!(
            "\nThe survivors of {} groups refer to objects that the bucket lacks, such as\n{path}.\n\
             Reads of their bytes WILL FAIL. If the missing voters have merged these objects, do not recover:\n\
             stop all nodes and run `tailwater cluster restore` on empty ones, which keeps all uploaded bytes.",
            plan.missing_objects.len()
        ));
    }
    if !plan.presumed_groups.is_empty() {
        lines.push(format!(
            "\nIn {} groups, the last operations are KEPT because nothing shows a later directory than a reachable\n\
             node's, although that one is a copy or another process has claimed its clean stop. If that node has\n\
             served from a later directory, start it there. If you cannot, clients may have read other bytes at the\n\
             offsets of these operations.",
            plan.presumed_groups.len()
        ));
    }
    let unconfirmed = plan.count_unconfirmed();
    if unconfirmed.operation_count > 0 {
        lines.push(format!(
            "\nThe survivors hold up to {} unconfirmed operations on {} streams, with {} bytes. Each may have been\n\
             acknowledged, or replaced by another operation on the missing voters.\n\
             They will NOT be applied. They are saved in the bucket first, and --export prints them.",
            unconfirmed.operation_count, unconfirmed.stream_count, unconfirmed.byte_count
        ));
    }
    lines.push(
        "\nAcknowledged appends, creations and deletions in these groups may be lost permanently, and all of\n\
         their open streams will be closed. Stop the unreachable nodes first. If they return, they erase\n\
         their replicas of these groups. If they can be started now, do that instead: it loses nothing.\n\n\
         If a node runs on a copied or outdated directory, no object is merged, erased or deleted afterwards\n\
         until you set tiering.accepted_epoch.\n\n\
         A survivor becomes a quorum by itself, so never run it on a block-level snapshot of its data directory.\n\
         Offsets can get other bytes if it runs twice, if the snapshot has the last WAL position that the node\n\
         published in the bucket, or if its old machine starts without a reboot and without the bucket.\n"
            .into(),
    );
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warn_of_operations_that_are_kept_by_presumption() {
        let plan =
            RecoveryPlan { presumed_groups: vec![tailwater_types::GroupId(3)], ..RecoveryPlan::default() };
        assert!(format_plan(&plan).contains("In 1 groups, the last operations are KEPT"));
        assert!(!format_plan(&RecoveryPlan::default()).contains("KEPT"));
    }

    #[test]
    fn name_restore_and_quarantine_for_groups_without_survivor() {
        let format_with_index = |last_index: u64| {
            let group = json!({
                "group": 0,
                "survivor": 1,
                "last_entry": { "term": 0, "index": last_index },
                "unconfirmed": RecoveryPlan::default().count_unconfirmed(),
                "missing_voters": [2, 3],
            });
            let plan = json!({ "plan_id": "id", "unreachable_nodes": [2, 3], "groups": [group] });
            format_plan(&serde_json::from_value(plan).unwrap())
        };
        for advice in ["tailwater cluster restore", "quarantine/"] {
            assert!(format_with_index(0).contains(advice), "{advice}");
            assert!(!format_with_index(1).contains(advice), "{advice}");
        }
    }
}
