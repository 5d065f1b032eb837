# The overload matrix

`benchmarks/overload_matrix.py` overloads the CPU, links, disk or memory of 5 real peers with each kind of request, through `AsyncClient` and its retries. Its docstring has the method.
