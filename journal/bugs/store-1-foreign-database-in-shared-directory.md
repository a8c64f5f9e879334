# store-1: another user could supply the database in a world-writable directory

**Found by** a model that looked for the API token's bug elsewhere. A node that ran as root opened a valid `tuvara.db` of another user,
who could then read its shares. `tuvara.db.new` was also opened without `O_EXCL`, after its removal.

**Fix.** In such a directory the file, and a link to it, must belong to the node's user, root or the directory's owner. The new file is created exclusively.

**Cost.** An operator with such a file must `chown` it. **Test.** `TestOpenRefusesOtherUsersFileInSharedDirectory`; none covers the race.
