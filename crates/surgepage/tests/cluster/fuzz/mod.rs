//! Seeded mutations of valid input, through the parsers and handlers of real nodes. Tests are built
//! with overflow checks. `SURGEPAGE_FUZZ_SEEDS` sets how many seeds run.

mod configuration;
mod control_methods;

use std::ops::Range;

use fastrand::Rng;
use serde_json::{Value, json};

use crate::harness::TestCluster;

const EXTREME_NUMBERS: [u64; 13] = [
    0,
    1,
    2,
    255,
    4096,
    65_535,
    u32::MAX as u64 - 1,
    u32::MAX as u64,
    1 << 53,
    i64::MAX as u64,
    1 << 63,
    u64::MAX - 1,
    u64::MAX,
];

const EXTREME_TEXTS: [&str; 20] = [
    "",
    "0s",
    "1ns",
    "1ms",
    "1h",
    "1year",
    "1000years",
    "18446744073709551615s",
    "18446744073709551615s 1000000000ns",
    "1.99999999999999999999999h",
    "1B",
    "15EiB",
    "99999999999999999999999EB",
    "18446744073709551615",
    "340282366920938463463374607431768211455",
    "FFFFFFFF/FFFFFFFF",
    "-1",
    ":",
    "\0",
    "é\n\"",
];

fn get_seeds() -> Range<u64> {
    0..std::env::var("SURGEPAGE_FUZZ_SEEDS").map_or(1, |text| text.parse().unwrap())
}

/// Returns the JSON pointers of `value` and of everything in it.
fn list_pointers(value: &Value) -> Vec<String> {
    let children: Vec<_> = match value {
        Value::Object(fields) => fields.iter().map(|(key, child)| (key.clone(), child)).collect(),
        Value::Array(items) => (0..).map(|index: u32| index.to_string()).zip(items).collect(),
        _ => Vec::new(),
    };
    let pointers = children.into_iter().flat_map(|(key, child)| {
        list_pointers(child).into_iter().map(move |pointer| format!("/{key}{pointer}"))
    });
    pointers.chain([String::new()]).collect()
}

/// Returns extreme values of the type of `value`, and values of other types.
fn list_replacements(value: &Value) -> Vec<Value> {
    let mut replacements = vec![Value::Null, json!([]), json!({}), json!(-1), json!(true)];
    match value {
        Value::Array(items) => replacements.push([items.clone(), items.clone()].concat().into()),
        Value::String(_) => replacements.extend(EXTREME_TEXTS.map(Value::from)),
        Value::Number(_) => {
            replacements.extend(EXTREME_NUMBERS.map(Value::from));
            replacements.extend([f64::MAX, f64::MIN_POSITIVE].map(Value::from));
        }
        _ => {}
    }
    replacements
}

/// Returns every copy of `template` with one replacement, and `random_count` with several.
fn generate_mutations(template: &Value, random_count: usize, random: &mut Rng) -> Vec<Value> {
    let mut mutations = vec![template.clone()];
    for pointer in list_pointers(template) {
        for replacement in list_replacements(template.pointer(&pointer).unwrap()) {
            *mutations.push_mut(template.clone()).pointer_mut(&pointer).unwrap() = replacement;
        }
    }
    for _ in 0..random_count {
        let (mutation, probability) = (mutations.push_mut(template.clone()), random.f64() / 2.0);
        for pointer in list_pointers(template) {
            match mutation.pointer_mut(&pointer).filter(|_| random.f64() < probability) {
                Some(value @ Value::Number(_)) => *value = random.choice(EXTREME_NUMBERS).into(),
                Some(value @ Value::String(_)) => *value = random.choice(EXTREME_TEXTS).into(),
                _ => {}
            }
        }
    }
    mutations
}

/// In a test build a panic may end only one task, while in a release it ends the node.
fn assert_no_panic(cluster: &TestCluster, input: impl std::fmt::Display) {
    for node in cluster.list_nodes() {
        let path = cluster.directory.path().join(node.to_label()).with_extension("log");
        let log = std::fs::read_to_string(path).unwrap_or_default();
        if let Some(index) = log.find("panicked") {
            panic!("after {input}, {node} {:.400}", &log[index..]);
        }
    }
}
