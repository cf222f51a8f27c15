# A13. No manifest was valid under `/v1/openapi.json`

- Found by: a model, as tester of the API.
- Symptom: Maps with numeric keys had `propertyNames` of type integer, which no JSON key satisfies.
- Cause: utoipa derives the key's schema from its Rust type.
- Fix: `build_openapi` describes such keys as strings of digits.
- Test: `access::openapi_description_gives_every_map_string_keys` (simulated).
- Cost: None.
