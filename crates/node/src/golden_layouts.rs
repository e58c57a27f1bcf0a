//! Fixes the layouts of the messages between nodes, and of the small files and objects. See `CONTRIBUTING.md`.

use tailwater_layouts::LayoutTracer;
use tailwater_placement::{ClusterDescriptor, ClusterMap, MemberChangeError, NodeReport, NodeUsage};
use tailwater_replication::UncommittedPage;
use tailwater_storage::{FileFingerprint, WalPosition};
use tailwater_tiering::{HeartbeatChain, ManifestPage, OwnerHeartbeat};
use tailwater_trust::{ReplicaGenerations, SuccessorGenerations};
use tailwater_types::{GroupId, Heartbeat, LoadSample, MemberGeneration, Message, VersionRange};

use crate::active_runs::ActiveRun;
use crate::cluster_status::StatusReport;
use crate::control::ControlRequest;
use crate::fingerprint::FingerprintRecord;
use crate::forced_recovery::RecoveryResponse;
use crate::identity::Identity;
use crate::ownership::service::DirectoryReport;
use crate::retention::RetentionReport;
use crate::store_access::ProbeResult;
use crate::versions::VersionReport;

#[test]
fn match_golden_layouts() {
    let mut tracer = LayoutTracer::default();
    tracer
        .trace_type::<Message>("message")
        .trace_type::<(Heartbeat, NodeReport, NodeUsage)>("extensible values")
        .trace_type::<tailwater_types::DelayProbeAnswer>("probes of delays")
        .trace_type::<tailwater_types::AwaitedRetries>("Message::AwaitedRetries")
        .trace_type::<tailwater_types::StopNotice>("Message::StopNotice")
        .trace_type::<tailwater_types::LeaderHint>("Message::LeaderHint")
        .trace_type::<(VersionRange, ControlRequest)>("control request")
        .trace_type::<VersionReport>("response to GetVersions")
        .trace_type::<Option<ClusterDescriptor>>("response to GetDescriptor")
        .trace_type::<StatusReport>("response to GetReport")
        .trace_type::<Result<(), MemberChangeError>>("response to ChangeMembers")
        .trace_type::<ProbeResult>("response to ProbeStore")
        .trace_type::<Option<ActiveRun>>("response to GetActiveRun")
        .trace_type::<Vec<(GroupId, MemberGeneration)>>("response to ListGenerations")
        .trace_type::<crate::worker_request::GenerationsByNode>("response to ListPeerGenerations")
        .trace_type::<Vec<(GroupId, tailwater_raft::TermReport)>>("response to ListTermReports")
        .trace_type::<RecoveryResponse>("response to Recover")
        .trace_type::<Option<UncommittedPage>>("response to ReadUncommitted")
        .trace_type::<Option<ManifestPage>>("response to ReadManifest")
        .trace_type::<Option<DirectoryReport>>("response to CheckOutdated")
        .trace_type::<Option<RetentionReport>>("response to GetRetention")
        .trace_type::<Option<LoadSample>>("response to SampleLoad")
        .trace_type::<Identity>("file identity")
        .trace_type::<(tailwater_types::ClusterVersion, Identity)>("file identity, version 5")
        .trace_type::<ClusterMap>("file cluster-map")
        .trace_type::<(FileFingerprint, FingerprintRecord)>("file fingerprint")
        .trace_type::<OwnerHeartbeat>("file last-heartbeat")
        .trace_type::<tailwater_tiering::BranchId>("file last-branch")
        .trace_type::<crate::control::RecoveryIds>("file recovery-ids")
        .trace_type::<Vec<WalPosition>>("file obsolete-positions")
        .trace_type::<ReplicaGenerations>("file outdated")
        .trace_type::<(ReplicaGenerations, ReplicaGenerations)>("file outdated, version 2")
        .trace_type::<SuccessorGenerations>("file outdated, version 3")
        .trace_type::<HeartbeatChain>("heartbeat chain");
    crate::clean_stop::trace_layouts(&mut tracer);
    crate::cluster::trace_layouts(&mut tracer);
    crate::forced_recovery::trace_layouts(&mut tracer);
    crate::ownership::trace_layouts(&mut tracer);
    crate::relay::trace_layouts(&mut tracer);
    tracer.assert_golden_file();
}
