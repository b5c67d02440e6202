# What the store, the APIs and the supervisors cost between rounds

Date: 2027-01-10. Area: store. Test: `tests/store/test_http2.py`.

## One request

CPU in µs, for etcd and for its caller, with one member and 4 ms between requests, so with cold caches.

| | read one key | a heartbeat | write 20 KB | read 300 KB |
|---|---|---|---|---|
| the JSON gateway | 1,323; 834 | 1,889; 903 | 2,734; 1,002 | 6,068; 2,700 |
| **gRPC, with framing of our own** | 855; 433 | 1,344; 489 | 1,701; 607 | 2,789; 1,224 |
| gRPC by `h2` | 907; 1,097 | 1,340; 1,192 | 1,611; 1,297 | 2,235; 2,411 |
| gRPC by `grpcio` | 830; 1,230 | 1,293; 1,407 | 1,585; 1,530 | 2,139; 2,216 |
| our own, on a Unix socket with no TLS | 647; 328 | 1,044; 384 | 1,453; 455 | 2,067; 859 |
