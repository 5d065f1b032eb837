"""A `FileSystem` in memory that keeps only what POSIX promises.

After a power loss, each unsynced sector holds its old bytes, its new bytes or garbage, and each
unsynced change of a directory has happened or not, in any combination. As on Linux, a failed sync
leaves its writes readable in the page cache, and never retries them.
"""

import errno
import math
import os

from topicring.storage.file_system import FileStatus

SECTOR_BYTES = 512
_UNLIMITED_BYTES = 1 << 50


class SimulatedCrash(BaseException):
    """The process died just before a system call. No handler of the storage code may run."""


def build_error(code):
    return OSError(code, os.strerror(code))


class File:
    def __init__(self, data=b""):
        self.data = data  # It is `bytes` until it changes, so that images share it.
        self.is_cached = True
        self.is_unreadable = False
        self.synced_length = len(data)
        self.unsynced = []  # (offset, length, the bytes that were there)
        self.unwritten = []  # The same, of the writes that a failed sync has dropped.
        self._frozen = data

    def freeze(self):
        if self._frozen is None:
            self._frozen = bytes(self.data)
        return self._frozen

    def edit(self):
        if isinstance(self.data, bytes):
            self.data = bytearray(self.data)
        self._frozen = None
        return self.data

    def revert_writes(self, writes, rng):
        for offset, length, old in reversed(writes):
            data, end = self.edit(), offset + length
            data += bytes(max(0, end - len(data)))
            outcomes = rng.choice([["old"], ["new"], ["old", "new"], ["old", "new", "garbage"]])
            step = SECTOR_BYTES * (1 + length // (64 * SECTOR_BYTES))
            for sector in range(offset - offset % SECTOR_BYTES, end, step):
                start, stop = max(sector, offset), min(sector + step, end)
                if (outcome := rng.choice(outcomes)) == "old":
                    data[start:stop] = old[start - offset : stop - offset].ljust(
                        stop - start, b"\0"
                    )
                elif outcome == "garbage":
                    data[start:stop] = rng.randbytes(stop - start)
        writes.clear()

    def lose_power(self, rng):
        if self.unsynced or self.unwritten:
            lengths = sorted([self.synced_length, len(self.data)])
            self.revert_writes(self.unsynced, rng)
            self.revert_writes(self.unwritten, rng)
            self.synced_length = rng.choice([*lengths, rng.randint(*lengths)])
            del self.edit()[self.synced_length :]


class Directory:
    def __init__(self):
        self.entries = {}
        self.change_count = 0
        self.synced_entries = {}
        self.unsynced = []  # Each is atomic, and maps names to their new node or to None.

    def change(self, changes):
        _apply_changes(self.entries, changes)
        self.unsynced.append(changes)
        self.change_count += 1

    def sync(self):
        self.synced_entries, self.unsynced = dict(self.entries), []

    def lose_power(self, rng):
        self.entries = self.synced_entries
        for changes in self.unsynced:
            if rng.random() < 0.5:
                _apply_changes(self.entries, changes)
        self.sync()
        for node in self.entries.values():
            node.lose_power(rng)


class SimulatedFile:
    def __init__(self, file_system, path, file):
        self.inode = file
        self._file_system = file_system
        self._path = path

    def read_at(self, offset, byte_count):
        self._file_system.enter_call("read", self._path)
        if self.inode.is_unreadable:
            raise build_error(errno.EIO)
        return bytes(memoryview(self.inode.data)[offset : offset + byte_count])

    def read_into(self, offset, buffer):
        data = self.read_at(offset, len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def try_read_at(self, offset, byte_count):
        file, file_system = self.inode, self._file_system
        is_missed = file_system.miss_rate and file_system.rng.random() < file_system.miss_rate
        if is_missed or not file.is_cached or file.is_unreadable:
            return None
        data = bytes(memoryview(file.data)[offset : offset + byte_count])
        return data if len(data) == byte_count else None

    def prefetch(self, offset, byte_count):
        pass

    def write_back(self, offset, byte_count):
        pass

    def drop_cache(self, offset, byte_count):
        if self.inode.unwritten:
            self._file_system.version += 1
            self.inode.revert_writes(self.inode.unwritten, self._file_system.rng)

    def write_at(self, offset, data):
        file, file_system = self.inode, self._file_system
        file_system.enter_call("write", self._path)
        if file_system.is_failing and file_system.rng.random() < 0.5:
            raise build_error(errno.EIO)
        growth = offset + len(data) - len(file.data)
        excess = max(0, growth - file_system.count_free_bytes()) if growth > 0 else 0
        if kept := data[: max(0, len(data) - excess)]:
            content = file.edit()
            content += bytes(max(0, offset - len(content)))
            file.unsynced.append((offset, len(kept), bytes(content[offset : offset + len(kept)])))
            content[offset : offset + len(kept)] = kept
            file_system.version += 1
        if excess:
            raise build_error(errno.ENOSPC)

    def truncate(self, byte_count):
        self._file_system.enter_change("truncate", self._path)
        content = self.inode.edit()
        self.inode.unsynced.append((byte_count, len(content) - byte_count, content[byte_count:]))
        del content[byte_count:]

    def sync(self):
        file = self.inode
        try:
            self._file_system.enter_call("sync", self._path)
            if self._file_system.is_failing and file.unsynced:
                raise build_error(errno.EIO)
        except OSError:
            file.unwritten, file.unsynced = file.unwritten + file.unsynced, []
            raise
        file.synced_length, file.unsynced = len(file.data), []


class SimulatedFileSystem:
    """Paths are absolute, and "" is the root."""

    def __init__(self, rng):
        self.rng = rng
        self.root = Directory()
        self.version = 0  # It rises with each visible change.
        self.capacity_bytes = math.inf  # Of the files that have a name.
        self.is_failing = False  # Each change fails, at the latest when it is synced.
        self.miss_rate = 0.0  # The share of the reads that miss the page cache.
        self.has_links = True
        # Gets the name and the path of each call before it takes effect, and may raise.
        self.on_call = None

    def enter_call(self, name, path):
        if self.on_call is not None:
            self.on_call(name, path)

    def enter_change(self, name, path):
        self.enter_call(name, path)
        if self.is_failing:
            raise build_error(errno.EIO)
        self.version += 1

    def crash_after(self, call_count):
        """Raise `SimulatedCrash` in every call after the next `call_count`."""
        remaining = iter(range(call_count))

        def count_call(name, path):
            if next(remaining, None) is None:
                raise SimulatedCrash(f"before {name} of {path}")

        self.on_call = count_call

    def lose_power(self):
        self.root.lose_power(self.rng)
        self.version += 1

    def walk_nodes(self, path="", directory=None):
        """Yield the path and the node of everything, parents first."""
        for name, node in sorted((directory or self.root).entries.items()):
            yield f"{path}/{name}", node
            if isinstance(node, Directory):
                yield from self.walk_nodes(f"{path}/{name}", node)

    def count_bytes(self):
        files = {node for _, node in self.walk_nodes() if isinstance(node, File)}
        return sum(len(file.data) for file in files)

    def count_free_bytes(self):
        if self.capacity_bytes == math.inf:
            return _UNLIMITED_BYTES
        return max(0, self.capacity_bytes - self.count_bytes())

    def export_tree(self):
        """Return the visible content: bytes for a file, None for a directory, a path for a link."""
        tree, paths = {}, {}
        for path, node in self.walk_nodes():
            if isinstance(node, Directory):
                tree[path] = None
            else:
                tree[path] = node.freeze() if paths.setdefault(node, path) == path else paths[node]
        return tree

    def import_tree(self, tree):
        """Replace the content by the result of `export_tree`, durably."""
        self.root.change(dict.fromkeys(self.root.entries))
        self.root.sync()
        for path, value in tree.items():
            if isinstance(value, str):
                self.put_node(path, self.find_node(value))
            else:
                self.put_node(path, Directory() if value is None else File(value))
        self.version += 1

    def put_node(self, path, node):
        """Change an entry from outside, durably and without a fault. None deletes it."""
        directory, name = self._find_parent(path)
        for entries in (directory.entries, directory.synced_entries):
            _apply_changes(entries, {name: node})
        directory.change_count += 1
        self.version += 1

    def flip_bit(self, path, bit_index):
        self.find_node(path).edit()[bit_index // 8] ^= 1 << bit_index % 8
        self.version += 1

    def truncate_file(self, path, byte_count):
        del self.find_node(path).edit()[byte_count:]
        self.version += 1

    def find_node(self, path):
        node = self.root
        for name in path.split("/")[1:]:
            if not isinstance(node, Directory) or (node := node.entries.get(name)) is None:
                return None
        return node

    # The `FileSystem` interface.

    def open_file(self, path, *, is_writable=False):
        self.enter_call("open", path)
        return SimulatedFile(self, path, self._get_node(path, File))

    def create_file(self, path):
        self.enter_change("create", path)
        return SimulatedFile(self, path, self._add_node(path, File()))

    def find_status(self, path):
        self.enter_call("stat", path)
        if (node := self.find_node(path)) is None:
            return None
        if isinstance(node, Directory):
            return FileStatus(node, True, 0, node.change_count)
        return FileStatus(node, False, len(node.data), 0)

    def list_names(self, directory):
        self.enter_call("list", directory)
        return sorted(self._get_node(directory, Directory).entries)

    def create_directory(self, path):
        self.enter_change("mkdir", path)
        self._add_node(path, Directory())

    def sync_directory(self, path):
        self.enter_call("sync_directory", path)
        directory = self._get_node(path, Directory)
        if self.is_failing and directory.unsynced:
            raise build_error(errno.EIO)
        directory.sync()

    def rename(self, source, target):
        self.enter_change("rename", source)
        (directory, old_name), (other, new_name) = map(self._find_parent, (source, target))
        node, replaced = self._get_node(source, object), directory.entries.get(new_name)
        if other is not directory or isinstance(replaced, Directory):
            raise ValueError(f"the storage code must not rename {source} to {target}")
        if replaced is not node:  # POSIX keeps both links of one file.
            directory.change({old_name: None, new_name: node})

    def link(self, source, target):
        self.enter_change("link", target)
        if not self.has_links:
            raise build_error(errno.EPERM)
        self._add_node(target, self._get_node(source, File))

    def delete_file(self, path):
        self.enter_change("unlink", path)
        self._get_node(path, File)
        directory, name = self._find_parent(path)
        directory.change({name: None})

    def delete_directory(self, path):
        self.enter_change("rmdir", path)
        if self._get_node(path, Directory).entries:
            raise build_error(errno.ENOTEMPTY)
        directory, name = self._find_parent(path)
        directory.change({name: None})

    def measure_capacity(self, path):
        self.enter_call("statvfs", path)
        return int(self.count_free_bytes()), int(min(self.capacity_bytes, _UNLIMITED_BYTES))

    def _get_node(self, path, node_type):
        if (node := self.find_node(path)) is None:
            raise build_error(errno.ENOENT)
        if not isinstance(node, node_type):
            raise build_error(errno.EISDIR if node_type is File else errno.ENOTDIR)
        return node

    def _find_parent(self, path):
        parent, _, name = path.rpartition("/")
        return self._get_node(parent, Directory), name

    def _add_node(self, path, node):
        directory, name = self._find_parent(path)
        if name in directory.entries:
            raise build_error(errno.EEXIST)
        directory.change({name: node})
        return node


def _apply_changes(entries, changes):
    for name, node in changes.items():
        if node is None:
            entries.pop(name, None)
        else:
            entries[name] = node
