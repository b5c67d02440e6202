"""Clearing etcd's NOSPACE alarm, which refuses every write and outlasts its cause."""

import contextlib

from msgspec import Struct, field

from lowmere.store.client import StoreUnavailable
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.membership import Admin

ROOMY = 0.9  # of the quota. With a larger file, the alarm will soon be back, unless history is moved out.
RETRY_S = 30.0  # if the store's live data fills its quota
FULL = (
    " The store is over its quota, and takes no writes. Room is being made; if this lasts, raise "
    "`member.quota_bytes` on every replica, and restart them all together."
)


class _Alarm(Struct):
    member_id: int = field(default=0, name="memberID")
    alarm: str = ""


class _Alarms(Struct):
    alarms: list[_Alarm] = []


async def make_room(own: Admin, disk: MemberDisk, quota_bytes: int) -> bool:
    """Shrinks this member's database, and clears the alarm if it then fits. Says whether it is roomy.

    Old history can leave only while the store takes writes, so even a little room is used.
    Every member's alarm is cleared, since one may be stopped or gone. One that is still full raises it again.
    """
    client, progress = own.client, await own.progress()
    if progress.size_bytes > ROOMY * quota_bytes:
        with contextlib.suppress(StoreUnavailable):  # Another may have compacted up to there.
            compaction = {"revision": await own.revision(), "physical": True}
            await client.call("kv/compaction", compaction, dict, progress.whole_store_s)
        await client.call("maintenance/defragment", {}, dict, progress.whole_store_s)
        disk.sync_database_folder()  # The alarm still keeps every write out.
        if (progress := await own.progress()).size_bytes >= quota_bytes:
            return False
    for each in (await client.call("maintenance/alarm", {"action": "GET"}, _Alarms)).alarms:
        if each.alarm == "NOSPACE":
            request = {"action": "DEACTIVATE", "memberID": each.member_id, "alarm": each.alarm}
            await client.call("maintenance/alarm", request, dict)
    return progress.size_bytes <= ROOMY * quota_bytes
