//! The crates follow the layers of docs/architecture.md.

use std::fs;
use std::path::Path;

/// From the bottom: formats, cores, I/O and clients, nodes, testing and measuring, and the binary.
const LAYERS: [&str; 6] = [
    "format postgres protocol config",
    "log store worker controller placement",
    "transport certificates disk archive monitoring client c \
     postgres-compute postgres-preload postgres-process",
    "log-server page-server",
    "simulator checker bench local-cluster local-postgres probe sizing",
    "surgepage",
];

fn find_layer(crate_name: &str) -> usize {
    (LAYERS.iter().position(|layer| layer.split(' ').any(|name| name == crate_name)))
        .unwrap_or_else(|| panic!("the crate {crate_name} is in no layer"))
}

#[test]
fn no_crate_depends_on_a_higher_layer() {
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        let entry = entry.unwrap();
        let crate_name = entry.file_name().into_string().unwrap();
        let manifest: toml::Table =
            fs::read_to_string(entry.path().join("Cargo.toml")).unwrap().parse().unwrap();
        let Some(toml::Value::Table(dependencies)) = manifest.get("dependencies") else { continue };
        for name in dependencies.keys().filter_map(|key| key.strip_prefix("surgepage-")) {
            assert!(find_layer(name) <= find_layer(&crate_name), "{crate_name} depends on {name}");
        }
    }
}
