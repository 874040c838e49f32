//! `openapi.json` is written by hand (see journal/130), so this holds it to the routes and their parameters.
//! The node's own tests check the converse: that every path which it describes is served.

use std::collections::BTreeSet;

use serde_json::Value;
use syn::Item;

use crate::terminal::{files_under, read};

const FOLDER: &str = "crates/http/src";

fn description() -> Value {
    serde_json::from_str(&read(&format!("{FOLDER}/openapi.json"))).unwrap()
}

#[test]
fn every_route_is_described() {
    let (source, description) = (read(&format!("{FOLDER}/lib.rs")), description());
    let routes: Vec<_> =
        source.split(".route(").skip(1).map(|route| route.split('"').collect::<Vec<_>>()).collect();
    assert!(routes.len() > 10, "the routes have moved");
    for route in routes.iter().filter(|route| route[1] != "/openapi.json") {
        let handlers = route[2].split(".merge(").next().unwrap();
        for method in
            ["get", "post", "put", "delete"].iter().filter(|it| handlers.contains(&format!("{it}(")))
        {
            assert!(
                description["paths"][route[1]][method].is_object(),
                "{method} {} is not described",
                route[1]
            );
        }
    }
}

#[test]
fn every_query_parameter_is_described() {
    let mut described = BTreeSet::new();
    collect_query_names(&description(), &mut described);
    let files = files_under(FOLDER, "rs").into_iter().filter(|path| !path.contains("/console/"));
    let has = |attributes: &[syn::Attribute], word: &str| {
        attributes
            .iter()
            .any(|it| it.meta.require_list().is_ok_and(|list| list.tokens.to_string().contains(word)))
    };
    for item in files.flat_map(|path| syn::parse_file(&read(&path)).unwrap().items) {
        let Item::Struct(parameters) = item else { continue };
        let fields = parameters
            .fields
            .iter()
            .filter(|it| has(&parameters.attrs, "Deserialize") && !has(&it.attrs, "flatten"));
        for name in fields.filter_map(|field| Some(field.ident.as_ref()?.to_string())) {
            assert!(described.contains(&name), "{}::{name} is not described", parameters.ident);
        }
    }
}

fn collect_query_names(value: &Value, names: &mut BTreeSet<String>) {
    match value {
        Value::Object(_) if value["in"] == "query" => names.extend(value["name"].as_str().map(String::from)),
        Value::Object(fields) => fields.values().for_each(|value| collect_query_names(value, names)),
        Value::Array(values) => values.iter().for_each(|value| collect_query_names(value, names)),
        _ => {}
    }
}
