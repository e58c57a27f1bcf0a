//! Checks the `crate::` paths between this crate's modules.
//!
//! A module counts together with its submodules. The exception is a submodule named `service`: it runs the tasks that
//! change its parent's private state, and may use modules that read that state.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// The modules that each module names.
type ModuleGraph = BTreeMap<String, BTreeSet<String>>;

/// Returns the module that contains the item or file at `path`, which is relative to the crate's root.
fn find_module(path: &str) -> String {
    let mut segments = path.split("::");
    let first_segment = segments.next().unwrap_or_default();
    match segments.next() {
        Some("service") => format!("{first_segment}::service"),
        _ => first_segment.into(),
    }
}

/// Returns the paths after each `prefix` in `code`, or those in the braces after it.
fn list_paths<'a>(code: &'a str, prefix: &str) -> Vec<&'a str> {
    let is_separator = |character: char| !(character.is_alphanumeric() || "_:".contains(character));
    let paths = code.split(prefix).skip(1).flat_map(|rest| {
        let end = if rest.starts_with('{') { rest.find('}') } else { rest.find(is_separator) };
        rest[..end.unwrap_or(rest.len())].split(is_separator)
    });
    paths.filter(|path| !path.is_empty()).collect()
}

/// Adds the source files below `directory` to `sources`, without comments and by module.
fn read_sources(directory: &Path, prefix: &str, sources: &mut BTreeMap<String, String>) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let module_path = format!("{prefix}{}", path.file_stem().unwrap().display());
        if path.is_dir() {
            read_sources(&path, &format!("{module_path}::"), sources);
        } else {
            let text = fs::read_to_string(path).unwrap();
            let lines = text.lines().filter(|line| !line.trim_start().starts_with("//"));
            sources.entry(find_module(&module_path)).or_default().extend(lines.flat_map(|line| [line, "\n"]));
        }
    }
}

fn build_module_graph() -> ModuleGraph {
    let mut sources = BTreeMap::new();
    read_sources(Path::new("src"), "", &mut sources);
    let root = sources.remove("lib").unwrap();
    let mut exporters = BTreeMap::new();
    for module in sources.keys() {
        exporters
            .extend(list_paths(&root, &format!("use {module}::")).into_iter().map(|name| (name, module)));
    }
    let list_dependencies = |module: &String, code: &String| {
        let named_modules = list_paths(code, "crate::").into_iter().map(find_module);
        let mut dependencies: BTreeSet<_> = named_modules
            .map(|name| exporters.get(name.as_str()).map_or(name, |&exporter| exporter.clone()))
            .collect();
        dependencies.extend(module.strip_suffix("::service").map(String::from));
        if ["self::service", "super::service"].iter().any(|path| code.contains(path)) {
            dependencies.insert(format!("{module}::service"));
        }
        dependencies.retain(|dependency| dependency != module && sources.contains_key(dependency));
        dependencies
    };
    sources.iter().map(|(module, code)| (module.clone(), list_dependencies(module, code))).collect()
}

/// Returns a shortest chain of at least one dependency from `source` to `target`.
fn find_chain(graph: &ModuleGraph, source: &str, target: &str) -> Option<String> {
    let (mut chains, mut visited_modules) = (vec![(source, source.to_owned())], BTreeSet::new());
    let mut index = 0;
    while let Some((module, chain)) = chains.get(index).cloned() {
        for dependency in graph[module].iter().filter(|&dependency| visited_modules.insert(dependency)) {
            let longer_chain = format!("{chain} -> {dependency}");
            if dependency == target {
                return Some(longer_chain);
            }
            chains.push((dependency, longer_chain));
        }
        index += 1;
    }
    None
}

#[test]
fn find_no_cycle_among_modules() {
    let graph = build_module_graph();
    let cycles: Vec<_> = graph.keys().filter_map(|module| find_chain(&graph, module, module)).collect();
    assert!(cycles.is_empty(), "move the shared items into a lower module, to break {cycles:#?}");
}

#[test]
fn keep_worker_independent_of_membership_and_recovery() {
    let graph = build_module_graph();
    for module in ["cluster", "ownership", "directory_check", "forced_recovery", "health"] {
        assert_eq!(find_chain(&graph, "worker", module), None);
        assert!(
            find_chain(&graph, "node", module).is_some(),
            "the graph lacks a chain from node to {module}"
        );
    }
}
