//! The ports, paths, settings and command lines of a local cluster.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tailwater_access::{Action, Scope, Selector};
use tailwater_client::Credentials;

use super::Args;
use crate::commands::server::load_settings;
use crate::commands::token::sign_token;

/// A node or the object store.
pub(super) struct Member {
    /// The node ID, from 1. Zero for the object store.
    pub id: u16,
    pub name: String,
    pub http_address: SocketAddr,
    pub has_tls: bool,
    pub data_directory: PathBuf,
    pub command: Vec<String>,
}

impl Member {
    pub fn get_url(&self) -> String {
        format!("{}://{}", if self.has_tls { "https" } else { "http" }, self.http_address)
    }

    /// The configuration is beside the data directory, so that a node can restart with an empty one.
    fn get_config_path(&self) -> PathBuf {
        self.data_directory.with_extension("toml")
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.data_directory.with_extension("log")
    }
}

/// Everything that follows from the arguments.
pub(super) struct Layout {
    pub directory: PathBuf,
    pub nodes: Vec<Member>,
    pub object_store: Member,
    pub group_count: u32,
    pub partition_delimiter: String,
    pub replica_count: u16,
    peer_addresses: Vec<SocketAddr>,
    thread_count: usize,
    zone_count: u16,
}

impl Layout {
    /// Validates `args` and creates the directory.
    pub fn new(args: &Args) -> anyhow::Result<Self> {
        let Args { nodes: node_count, port, .. } = *args;
        ensure!(
            port.checked_add(3 * node_count).is_some(),
            "--port {port} is too high for {node_count} nodes"
        );
        let replica_count = args.replicas.unwrap_or(if node_count >= 3 { 3 } else { 1 });
        ensure!(replica_count <= node_count, "--replicas {replica_count} exceeds --nodes {node_count}");
        let directory = fs::create_dir_all(&args.data_dir)
            .and_then(|()| args.data_dir.canonicalize())
            .with_context(|| format!("cannot create {:?}", args.data_dir))?;
        let program = std::env::current_exe().context("cannot find the tailwater executable")?;
        ensure!(directory.join(&program).to_str().and(directory.to_str()).is_some(), "paths must be UTF-8");
        let program = program.display().to_string();

        let get_address = |offset| SocketAddr::from((Ipv4Addr::LOCALHOST, port + offset));
        let build_member = |id, name: String, port_offset| Member {
            id,
            http_address: get_address(port_offset),
            has_tls: false,
            data_directory: directory.join(&name),
            name,
            command: Vec::new(),
        };
        let mut nodes: Vec<_> =
            (1..=node_count).map(|id| build_member(id, format!("node-{id}"), id - 1)).collect();
        nodes.iter_mut().for_each(|node| node.command = build_node_command(args, &program, node));
        let mut object_store = build_member(0, "object-store".into(), 3 * node_count);
        let (address, path) = (object_store.http_address.to_string(), object_store.data_directory.display());
        object_store.command =
            [&program, "object-store", "--listen", &address, "--data-dir", &path.to_string()]
                .map(String::from)
                .into();
        let shared_core_count =
            std::thread::available_parallelism().map_or(1, usize::from) / usize::from(node_count);
        let budget_assignments =
            args.assignments.iter().filter(|assignment| assignment.starts_with("node.memory_budget"));
        let max_thread_count =
            load_settings(None, &Vec::from_iter(budget_assignments.cloned()))?.get_worker_count();
        Ok(Self {
            peer_addresses: (node_count..2 * node_count).map(get_address).collect(),
            thread_count: args
                .cpus_per_node
                .map_or(shared_core_count, usize::from)
                .clamp(1, max_thread_count),
            group_count: args.groups,
            partition_delimiter: args.partition.partition_delimiter.clone(),
            zone_count: args.zones,
            directory,
            nodes,
            object_store,
            replica_count,
        })
    }

    /// Fails if the directory holds a cluster with more nodes, whose groups could lack a quorum.
    pub fn check_node_count(&self) -> anyhow::Result<()> {
        let (directory, node_count) = (&self.directory, self.nodes.len());
        let has_node = |id: &usize| directory.join(format!("node-{id}")).exists();
        let existing_count = (node_count + 1..).take_while(has_node).last().unwrap_or(node_count);
        ensure!(
            existing_count == node_count,
            "{directory:?} holds {existing_count} nodes; pass --nodes {existing_count} or another --data-dir"
        );
        Ok(())
    }

    /// Fails if a port is in use. Otherwise startup could send its requests to an unrelated server.
    pub fn check_ports(&self) -> anyhow::Result<()> {
        let http_addresses = self.nodes.iter().chain([&self.object_store]).map(|member| &member.http_address);
        for address in http_addresses.chain(&self.peer_addresses) {
            TcpListener::bind(address)
                .with_context(|| format!("cannot listen on {address}; choose another --port"))?;
        }
        Ok(())
    }

    /// Reads the settings that all nodes share from the written files, and returns the credentials of an
    /// administrator.
    pub fn load_credentials(&mut self, args: &Args) -> anyhow::Result<Credentials> {
        let settings = load_settings(Some(&self.nodes[0].get_config_path()), &args.assignments)?;
        self.nodes.iter_mut().for_each(|node| node.has_tls = settings.has_http_tls());
        let mut credentials = args.credentials.load_credentials()?;
        if let (None, Some(path)) = (&credentials.token, settings.get_token_keys_file()) {
            let scope = Scope { selector: Selector::Prefix(String::new()), actions: vec![Action::Admin] };
            credentials.token =
                Some(sign_token(path, settings.get_token_issuer(), vec![scope], Duration::from_hours(1))?);
        }
        Ok(credentials)
    }

    /// Writes each node's configuration file.
    pub fn write_configs(&self) -> anyhow::Result<()> {
        let seeds: Vec<_> = self.peer_addresses.iter().map(ToString::to_string).collect();
        for (node, peer_address) in self.nodes.iter().zip(&seeds) {
            let (id, threads, seeds) = (i64::from(node.id), self.thread_count as i64, seeds.clone());
            let (data_directory, endpoint) =
                (node.data_directory.display().to_string(), self.object_store.get_url());
            let (http_address, peer_address) = (node.http_address.to_string(), peer_address.as_str());
            let zone = format!("zone-{}", (node.id - 1) % self.zone_count + 1);
            let config = toml::toml! {
                [node]
                id = id
                zone = zone
                data_dir = data_directory
                threads = threads
                [http]
                listen = http_address
                [peer]
                listen = peer_address
                [cluster]
                seeds = seeds
                [object_store]
                url = "s3://tailwater"
                endpoint = endpoint
                access_key_id = "tailwater"
                secret_access_key = "tailwater"
            };
            let path = node.get_config_path();
            fs::write(&path, config.to_string()).with_context(|| format!("cannot write {path:?}"))?;
        }
        Ok(())
    }
}

fn build_node_command(args: &Args, program: &str, node: &Member) -> Vec<String> {
    let mut command = Vec::new();
    if let Some(cpu_count) = args.cpus_per_node.map(u32::from) {
        let first_cpu = u32::from(args.first_cpu) + u32::from(node.id - 1) * cpu_count;
        command.extend(["taskset".into(), "-c".into(), format!("{first_cpu}-{}", first_cpu + cpu_count - 1)]);
    }
    command.extend([
        program.into(),
        "server".into(),
        "--config".into(),
        node.get_config_path().display().to_string(),
    ]);
    command.extend(args.assignments.iter().flat_map(|assignment| ["--set".into(), assignment.clone()]));
    command
}
