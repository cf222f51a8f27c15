"""The OpenAPI document that a node serves."""

from system.harness.direct_cluster import DirectCluster


def iterate_invalid_paths(schema, path):
    if isinstance(schema, dict) and "string" not in schema.get("propertyNames", {}).get("type", "string"):
        yield path
    children = schema.items() if isinstance(schema, dict) else enumerate(schema) if isinstance(schema, list) else ()
    for key, child in children:
        yield from iterate_invalid_paths(child, f"{path}/{key}")


def test_schemas_admit_string_keys():
    """Regression: `/v1/openapi.json` must describe the bodies that the API uses.

    Its maps with numeric keys have `propertyNames` of type `integer`. JSON keys are strings, so a JSON Schema validator
    rejects every non-empty such map, including each manifest's `tokens`.
    """
    cluster = DirectCluster(site_count=1)
    schemas = cluster.get_json_once("/v1/openapi.json")["components"]["schemas"]
    invalid_paths = list(iterate_invalid_paths(schemas, ""))
    print("schemas that admit no key:", invalid_paths)
    assert not invalid_paths
