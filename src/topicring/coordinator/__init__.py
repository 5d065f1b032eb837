"""Query planning with the coverage proof, write routing and admission control."""
