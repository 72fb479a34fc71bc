# The core on full links

With all owners at work, [lookups timed out](../bugs/overload/lookups_time_out_on_full_links.md), [grants took 15 s](../bugs/overload/grants_queue_behind_manifests.md)
and [leaders kept moving](../bugs/overload/leaders_follow_queueing_delay.md).
