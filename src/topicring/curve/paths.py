"""The names of the nodes of a binary tree.

A node's path is a 1 bit, then one bit for each plane from the root, 1 for its upper side. So the
root is 1, and the children of `path` are `2 * path` and `2 * path + 1`.
"""

ROOT_PATH = 1
MAX_DEPTH = 32


def get_depth(path: int) -> int:
    """Return the number of planes above the node `path`."""
    return path.bit_length() - 1


def compute_preorder_key(path: int) -> tuple[int, int]:
    """Sorts a node before its children, and disjoint nodes in the order of their keys."""
    return path << (MAX_DEPTH - get_depth(path)), path


def list_leaf_paths(count: int, root: int = ROOT_PATH) -> list[int]:
    """Return the leaves of a balanced tree, in key order. A power of two gives plain numbers."""
    if count == 1:
        return [root]
    return list_leaf_paths(count // 2, 2 * root) + list_leaf_paths(count - count // 2, 2 * root + 1)
