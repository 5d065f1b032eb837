"""Compares a coordinator's answer with brute force."""


async def check_query(exchange, vector, k=20, timeout=2.0):
    answer = await exchange.query(vector, k, timeout)
    assert answer.missing == []
    assert answer.hits == exchange.compute_hits(vector, k)
    return answer
