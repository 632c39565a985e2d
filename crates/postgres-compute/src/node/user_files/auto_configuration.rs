//! Merges two nodes' `ALTER SYSTEM` changes, setting by setting.

use std::collections::BTreeMap;

/// Returns `cluster`, with those changes from `baseline` to `local` that it does not contradict.
pub fn merge_settings(baseline: &str, local: &str, cluster: &str) -> String {
    let [baseline, local, mut merged] = [baseline, local, cluster].map(parse_settings);
    let names = baseline.keys().chain(local.keys());
    let unchanged_names: Vec<_> =
        names.filter(|name| merged.get(*name) == baseline.get(*name)).collect();
    for name in unchanged_names {
        merged.remove(name);
        merged.extend(local.get(name).map(|line| (name.clone(), *line)));
    }
    merged.into_values().flat_map(|line| [line, "\n"]).collect()
}

/// Returns the line of each setting.
fn parse_settings(text: &str) -> BTreeMap<String, &str> {
    let lines = text.lines().map(str::trim).filter(|line| !line.starts_with('#'));
    lines
        .filter_map(|line| Some((line.split_once(['=', ' ', '\t'])?.0.to_lowercase(), line)))
        .collect()
}
