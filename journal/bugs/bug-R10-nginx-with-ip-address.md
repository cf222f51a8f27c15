# R10. `deploy/nginx.conf` answered 502 at an IP address

- Found by: a model, as reviewer of the use of libraries.
- Symptom: nginx logged "upstream SSL certificate does not match".
- Cause: nginx compares `proxy_ssl_name` only with a certificate's DNS names.
- Fix: API certificates also name `node.moefed.invalid`, which the configuration verifies if the host is an IP address.
- Test: `proxies::reverse_proxy_forwards_a_request_for_an_ip_address` (end to end).
- Cost: Such a proxy needs a renewal of certificates that an earlier release issued.
