"""The soak's faults, in order. Times are seconds from the start of each fault."""

from dataclasses import dataclass, field
from typing import Any

# A time, the action, and its target: a node, an etcd member or a client process. Further items are arguments.
Step = tuple[Any, ...]


@dataclass
class Fault:
    name: str
    duration: int
    steps: list[Step] = field(default_factory=list)
    # The lowest prefix hit rate over the whole duration.
    floor: float = 0.95
    # The nodes whose epochs may end, or None for all.
    may_end: list[int] | None = field(default_factory=list)


def create_pause(time: float, node: int, duration: float) -> list[Step]:
    return [(time, "pause_node", node), (time + duration, "resume_node", node)]


def create_etcd_steps(time: float, action: str) -> list[Step]:
    return [(time, action, member) for member in range(3)]


def create_node_faults(nodes: list[int], node_count: int) -> list[Fault]:
    short_pauses, lease_pauses, churn = [], [], []
    for index, duration in enumerate([0.15, 0.25, 0.5, 1, 2, 3]):
        short_pauses += create_pause(2 + 2 * index, nodes[index], duration)
    for index, duration in enumerate([4.6, 5, 5.4, 5.8, 6.3, 7]):
        lease_pauses += create_pause(2 + 3 * index, nodes[index + 6], duration)
    for index in range(0, 12, 3):
        time, (drained, paused, killed) = 2 + 3 * index, nodes[12 + index : 15 + index]
        churn += [(time, "restart_node", drained), *create_pause(time + 0.3, paused, 3 + index)]
        churn += [(time + 2, "kill_node", killed), (time + 3, "start_node", killed)]
    joiners, rack, stale = [node_count, node_count + 1], nodes[24:30], nodes[30]
    # A running client drops its requests when it sees the removal. This one first reads the node's answers.
    long_pause = [*create_pause(2, nodes[1], 20), (4, "pause_client", 3), (22.5, "resume_client", 3)]
    return [
        Fault("node-pause", 50, long_pause, 0.8, [nodes[1]]),
        Fault("node-kill", 40, [(2, "kill_node", nodes[2]), (14, "start_node", nodes[2])], 0.8, [nodes[2]]),
        Fault("short-pauses", 30, short_pauses, 0.9),
        Fault("pauses-near-the-lease", 55, lease_pauses, 0.7, nodes[6:12]),
        Fault("drain", 50, [(2, "restart_node", node) for node in nodes[3:5]], 0.95, nodes[3:5]),
        Fault(
            "join",
            50,
            [
                (time, action, node)
                for time, action in [(2, "start_node"), (25, "stop_node")]
                for node in joiners
            ],
            0.95,
            joiners,
        ),
        Fault(
            "rack-kill",
            70,
            [
                (time, action, node)
                for time, action in [(2, "kill_node"), (20, "start_node")]
                for node in rack
            ],
            0.6,
            rack,
        ),
        Fault("churn", 75, churn, 0.6, nodes[12:24]),
        Fault(
            "stale-disk",
            80,
            [
                (2, "restart_node", stale, "save_disk"),
                (42, "restart_node", stale, "revert_disk"),
                (2, "save_disk", nodes[31]),
                (42, "revert_disk", nodes[31]),
            ],
            0.9,
            [stale],
        ),
    ]


def create_second_ring(name: str, nodes: list[int], source: str) -> Fault:
    steps: list[Step] = [(0, "save_snapshot", 0), (3, "start_second_store", 0, source)]
    steps += [(2, "restart_node", node, "use_second_store") for node in nodes]
    steps += [(20, "start_stray_client", 0, nodes), (60, "kill_stray_client", 0)]
    steps += [(60, "restart_node", node) for node in nodes]
    return Fault(name, 90, [*steps, (88, "kill_second_store", 0)], 0.9, nodes)


def create_etcd_faults(nodes: list[int]) -> list[Fault]:
    member_steps = [(2, "kill_leader"), (12, "start_etcd"), (18, "pause_leader"), (28, "resume_etcd")]
    kill_all, pauses = create_etcd_steps(2, "kill_etcd"), []
    for time, duration in [(2, 1.5), (6, 2.7), (12, 4), (19, 4.8), (27, 8)]:
        pauses += create_etcd_steps(time, "pause_etcd") + create_etcd_steps(time + duration, "resume_etcd")
    outage = kill_all + create_etcd_steps(37, "start_etcd")
    node_steps = [*create_pause(5, nodes[0], 20), (12, "kill_node", nodes[1]), (15, "start_node", nodes[1])]
    restore = [(0, "save_missing_snapshot", 0), *kill_all, *create_etcd_steps(4, "restore_etcd")]
    restore.append((30, "end_purge_wait", 0))
    return [
        Fault("etcd-leader", 35, [step for item in member_steps for step in create_etcd_steps(*item)]),
        Fault("etcd-pauses", 40, pauses),
        Fault("etcd-restart", 20, kill_all + create_etcd_steps(3, "start_etcd")),
        Fault("etcd-outage", 50, outage),
        Fault("etcd-outage-and-node-faults", 70, outage + node_steps, 0.8, nodes),
        Fault("etcd-restore", 100, restore, 0.5, None),
    ]


def create_external_faults(node_count: int, host_count: int) -> list[Fault]:
    """The operator applies these steps. Each has a time, an action, node hosts, seconds and a value.

    `cut_off` separates those hosts and the last three client hosts from all others.
    """

    def list_nodes(*hosts: int) -> list[int]:
        return [node for node in range(node_count) if node % host_count in hosts]

    first, second = host_count - 1, host_count - 2
    majority = list(range(min(4, host_count - 1), host_count))
    return [
        Fault("partition", 50, [(2, "external:cut_off", [first], 20)], 0.7, list_nodes(first)),
        Fault(
            "loss",
            35,
            [(2, "external:loss_percent", [first], 20, 5), (2, "external:loss_percent", [second], 20, 20)],
            0.7,
            list_nodes(second),
        ),
        Fault(
            "delay",
            40,
            [
                (2, "external:delay_ms", [first - index], 20, delay)
                for index, delay in enumerate([100, 2000, 1500])
            ],
            0.7,
            # The lease is promised up to a delay of 1.8 s.
            list_nodes(second),
        ),
        Fault(
            "slow-link-and-disk",
            40,
            [(2, "external:link_mbit_s", [first], 20, 20), (2, "external:disk_iops", [second], 20, 10)],
            0.7,
        ),
        Fault("majority-cut-off", 150, [(2, "external:cut_off", majority, 70)], 0.2, None),
        Fault(
            "etcd-wipe-with-hidden-nodes",
            130,
            [
                (2, "external:cut_off", majority, 45),
                *create_etcd_steps(12, "kill_etcd"),
                *create_etcd_steps(14, "wipe_etcd"),
            ],
            0.2,
            None,
        ),
    ]


def create_faults(node_count: int, host_count: int) -> list[Fault]:
    # The first four nodes are the seeds of the purges. A small cluster uses the others several times.
    nodes = [4 + index % (node_count - 4) for index in range(44)]
    crashes = [(second, "start_crashing_client", 0) for second in range(2, 32)]
    crashes.append((34, "kill_crashing_client", 0))
    client_steps = [(2, "pause_client", 1), (22, "resume_client", 1), (5, "kill_client", 2)]
    client_steps += [(8, "start_client", 2), (5, "damage_host_cache", 2), (10, "damage_host_cache", 0)]
    full_steps = [(1, "fill_file_system", nodes[36]), (3, "restart_node", nodes[36])]
    return [
        Fault("baseline", 30),
        Fault("writer-crashes", 40, crashes),
        Fault("model-upgrade", 60, floor=0.85),
        *create_node_faults(nodes, node_count),
        create_second_ring("second-ring", nodes[32:34], "empty"),
        create_second_ring("second-ring-on-a-copy", nodes[34:36], "snapshot"),
        *create_etcd_faults(nodes[41:43]),
        *create_external_faults(node_count, host_count),
        Fault("tokens", 20, [(5, "revoke_token", host) for host in range(host_count)]),
        Fault("clients", 35, client_steps),
        Fault("flipped-bits", 40, [(2, "flip_disk_bits", node) for node in nodes[37:41]], 0.9),
        Fault("full-file-system", 50, [*full_steps, (35, "free_file_system", nodes[36])], 0.9, [nodes[36]]),
        Fault("end", 110),
    ]
