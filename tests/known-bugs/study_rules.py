"""What a row of a sheet may do to a sample. It follows the documented rules, and knows nothing of jobs, keys or revisions."""
from collections import namedtuple

# A file's bytes: a number that stands for its reads, and "plain", "gzip", "tar" or "damaged".
Data = namedtuple("Data", "reads packing")
# `data` is None if the file is gone. `stated` is the Data whose checksum the sheet gives, if any.
File = namedtuple("File", "address data stated")
Lane = namedtuple("Lane", "data addresses")
Row = namedtuple("Row", "files cells flags")
# `state` is absent, wanted (it never had a job), counted, deleted or failed. `owed` has the addresses that were asked for, and not counted.
Sample = namedtuple("Sample", "state lanes columns kept owed is_replacing", defaults=("absent", (), (), False, frozenset(), False))


def reads_of(sample):
    return tuple(sorted(lane.data.reads for lane in sample.lanes))


def match(sample, row):
    """The lanes that the row lists, those that it does not, and its other files."""
    listed, unlisted, others, at_hand = [], list(sample.lanes), [], {file.address for file in row.files if file.data}
    in_doubt = frozenset() if "--drop-unsent" in row.flags else sample.owed
    for file in sorted(row.files, key=lambda it: (not it.data, not it.stated, all(it.address not in lane.addresses for lane in unlisted))):
        evidence = {file.data, file.stated} - {None}
        if fits := [it for it in unlisted if (evidence == {it.data} if evidence else file.address in it.addresses - in_doubt)]:
            unlisted.remove(lane := max(fits, key=lambda it: file.address in it.addresses))
            # A URL that replaces is sent unread, so its lane may not learn where else it has been.
            is_afresh = "--replace" in row.flags and "://" in file.address and file.data
            listed.append(Lane(lane.data, (frozenset() if is_afresh else lane.addresses - at_hand) | at_hand & {file.address}))
        else:
            others.append(file)
    return listed, unlisted, others


def columns_after(sample, row):
    earlier = {} if "--replace" in row.flags else dict(sample.columns)
    return tuple(sorted((column, cell) for column, cell in {**earlier, **row.cells}.items() if cell))


def asked(sample, row):
    """The sample once the grid has heard of the row, and has not counted it."""
    owed = sample.owed | {file.address for file in match(sample, row)[2]}
    return sample._replace(owed=owed, is_replacing=sample.is_replacing or "--replace" in row.flags)


def granted(sample, row):
    """The sample if the row is accepted, or None if it must be refused."""
    (listed, unlisted, others), addresses = match(sample, row), {file.address for file in row.files}
    if any(not file.data or file.data.packing == "damaged" or file.stated not in (None, file.data) for file in others):
        return None
    if "--replace" in row.flags:
        unlisted = []
    elif any(file.data and file.address in lane.addresses for file in row.files for lane in unlisted) or sample.state == "failed" and unlisted:
        return None
    elif others and unlisted and len({dict(sample.columns).get("site"), row.cells.get("site")} - {None, ""}) > 1:
        return None
    elif (sample.is_replacing or sample.owed - addresses) and "--drop-unsent" not in row.flags:
        return None
    lanes = tuple(sorted(listed + unlisted + [Lane(file.data, frozenset([file.address])) for file in others]))
    after = Sample("counted", lanes, columns_after(sample, row), sample.kept or "--keep-input" in row.flags)
    return None if any(reads_of(after).count(file.data.reads) > 1 for file in others) and "--allow-repeats" not in row.flags else after


def is_within_reach(sample, row, after):
    """Whether the grid has, or can be sent, all that an accepted row needs. Then it must not be refused."""
    has, wants, at_hand = ([it.data for it in files] for files in (sample.lanes, after.lanes, row.files))
    is_known = "--replace" not in row.flags or not any(file.data and "://" in file.address for file in row.files)
    if is_known and has == wants and sample.state == "counted" and sample.kept == after.kept:
        return True
    stored = has if is_known and sample.kept and all(has.count(it) <= wants.count(it) for it in has) else []
    # One upload cannot have both paths and URLs.
    kinds = {"://" in file.address for file in row.files if wants.count(file.data) > stored.count(file.data)}
    return len(kinds) < 2 and all(wants.count(it) <= max(stored.count(it), at_hand.count(it)) for it in wants)
