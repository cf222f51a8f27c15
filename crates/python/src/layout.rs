//! The layout as `moefed.layout` parses it: each group is a range of stripes and a sequence of tensor parts.

use moefed_checkpoint::list_group_parts;
use moefed_protocol::{Group, ModelLayout};
use serde_json::{Value, json};

pub fn describe_layout(layout: &ModelLayout) -> Value {
    let experts: Vec<_> =
        layout.iterate_experts().map(|expert| describe_group(layout, Group::Expert(expert))).collect();
    json!({
        "gate": describe_group(layout, Group::Gate),
        "frozen": describe_group(layout, Group::Frozen),
        "experts": experts,
        "config": layout.get_spec().files.config,
    })
}

fn describe_group(layout: &ModelLayout, group: Group) -> Value {
    let parts = list_group_parts(layout, group).into_iter().map(|part| {
        json!({
            "name": part.get_name(),
            "tensor_name": part.tensor.name,
            "row": part.row,
            "shape": part.get_shape(),
            "dtype": part.tensor.dtype,
            "role": part.tensor.role,
            "is_statistic": layout.get_spec().find_statistic(part.tensor).is_some(),
            "word_count": part.get_word_count(),
        })
    });
    json!({"stripes": layout.iterate_group_stripes(group).collect::<Vec<_>>(), "parts": parts.collect::<Vec<_>>()})
}
