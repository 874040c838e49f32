# The failures under salt 1311

2027-01-09. Status: a measurement. Six scripts failed under `SENNIT_SIM_SALT=1311` on c2456e7c, and two seeds with no salt.

| Failure | Cause | Now |
|---|---|---|
| `a_map_from_before_the_first_record_does_not_found_the_region_again` | [BUG-3760](bug-3760-a-first-map-opened-a-lane-on-empty-disks.md) | Fixed |
| Seeds 95000894 and 95002222 | [BUG-3762](bug-3762-the-checker-blamed-a-split-for-an-idle-reader.md), in the checker | Fixed |
| BUG-3306's two scripts | The read got its end 0.3 ms before the reservation was committed, and so rightly did not wait. | They wait for the commit. |
| The other three | Below. Each is only late. | Not fixed |

## A hovering member

`a_hovering_member_holds_no_append_for_half_a_second_if_syncs_are_slow` measured 0.52 s, with syncs of 58 ms. With those, an atomic append takes five or six syncs when nothing is wrong.
The full member left both of its lanes just before the sixth, and the change of generation cost three more. Nine syncs are over half a second from 56 ms on, and the script goes up to 59.
So it passes only while the member leaves at a luckier moment.

## Replays beside appends

`replays_take_what_appends_leave_of_a_link` allows the appends a p90 of 20 ms. Under eight salts that ranged from 14.7 to 21.8 ms, and three missed. With no salt it is 19.2 ms.

Under 1311 the slowest appends stayed between 17 and 23 ms for nearly three seconds. So it is a standing queue, and not only [the pacer's start](bug-2042-background-work-overshoots-at-its-start.md).
The script appends one entry at a time. While readings are sparse the pacer aims at 20 ms (`UNSURE_TARGET`), which is the script's limit.
That is the likely cause, from reading. A lower target was not tried.

## Seed 25150908

East first admitted south's entries after 1.16 s, and 1 s is allowed. Each hop between them takes 75 ms. Only lane 0 was that late:

| Time | What happened |
|--:|---|
| 0.30 s | Three of south's five disks had filled, and the lane had moved three times in 25 ms. |
| 0.46 s | Its first head told east that it lacked the records. |
| 0.62 s | A new member named three other nodes as their holders. |
| 0.70 s | East turned to central, which said that it was feeding, but brought nothing new. Central then pulled the same stream from east. |
| 1.24 s | East asked one of the named holders, and had the records a round trip later. |

Half a second went on a third region that had nothing to give. A receiver could go on asking the named holders meanwhile. That was not tried.
