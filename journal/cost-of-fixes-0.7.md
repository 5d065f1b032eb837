# What the fixes after 0.6.0 cost together

`topicring bench --peers 60 --descriptors 500000 --row-size realistic --query-rate 3000 --duration 15`, on a 32-core AMD EPYC virtual machine that ran nothing else.
Release 0.6.0 and afb30908 alternated. No run had a miss or a wrong result. In the second pair, other tenants of the host took 7 to 15 cores.

| Run | Query p50, ms | Query p99, ms | CPU for each query, ms | Write p99, ms |
|---|--:|--:|--:|--:|
| 0.6.0, first | 3.39 | 6.46 | 2.04 | 11.2 |
| afb30908, first | 3.38 | 6.27 | 2.05 | 11.7 |
| 0.6.0, second | 13.2 | 85 | 2.71 | 393 |
| afb30908, second | 5.34 | 75.8 | 2.44 | 383 |
| 0.6.0, third | 3.41 | 6.46 | 2.03 | 11.5 |
| afb30908, third | 3.46 | 6.85 | 2.10 | 12.4 |

Neither a re-harvest nor a ring of 1,000 peers was compared. Each fix's own cost is in its file.
