import pytest

from tests.support.faults.exchange import Exchange


@pytest.fixture
async def start_exchange(tmp_path):
    """Start exchanges under load. Their histories and peer logs remain in `tmp_path`."""
    exchanges = []

    async def create_exchange(peer_count, *, has_load=True, **options):
        output_directory = tmp_path / f"exchange-{len(exchanges)}"
        exchange = await Exchange.create(peer_count, output_directory, **options)
        exchanges.append(exchange)
        if has_load:
            await exchange.start_load()
        return exchange

    yield create_exchange
    for exchange in exchanges:
        await exchange.close()
