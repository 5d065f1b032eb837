/* Successive handoffs of one interval: replica/handoff/{transitions,driver,service}.py.
 *
 * Properties: at most one group can write; some group can read; every readable copy has the last
 * write; and the target of a committed handoff never discards its copy.
 *
 * A step that has been proposed once can be applied at any later time, and any number of times.
 * That includes every delay, duplicate and change of leader.
 */

#define BIT(step) (1 << (step))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define RESERVE 0
#define STAGE_ALL 1
#define FREEZE 2
#define STAGE_CHANGES 3
#define SEAL 4
#define COMMIT 5
#define ADOPT 6
#define RELEASE 7
#define ACTIVATE 8
#define FINISH 9
#define ABORT 10
#define CANCEL 11

mtype = { IDLE, COPYING, FROZEN, COMMITTED, RELEASED, RESERVED, SEALED, ADOPTED };

typedef Group {
    mtype phase = IDLE;
    byte handoff_id, generation = 1, stage_count;
    bool is_owner;
    bool has_claimed;       /* It asks for its next range, instead of proposing Finish. */
    byte version;           /* Of its copy of the interval; 0 if it has none. */
    byte lagging_version;   /* On a lease holder that has appended Release but not applied it. */
    byte owned_generation   /* The highest in any record of it that includes the interval. */
}

typedef Handoff {
    byte source_id, target_id, source_generation, target_generation;
    short proposed;  /* A set of steps. */
    byte staged_version[2], sealed_version;
    bool is_adopted, is_claimed
}

Group groups[GROUPS];
Handoff handoffs[HANDOFFS + 1];
byte last_version = 1, handoff_count, other_handoff_count;
hidden byte i, writer_count, reader_count;

#define handoff handoffs[id]
#define source groups[handoffs[id].source_id]
#define target groups[handoffs[id].target_id]
#define self groups[me]
#define NEW_GENERATION (MAX(handoff.source_generation, handoff.target_generation) + 1)
#define IS_PROPOSED(step) (handoff.proposed & BIT(step))

#ifdef WITHOUT_HANDOFF_ID
#define IS_PARTICIPANT(group) (id <= handoff_count && group.phase != IDLE)
#else
#define IS_PARTICIPANT(group) (group.handoff_id == id)
#endif
#define IS_IN(group, expected) (IS_PARTICIPANT(group) && group.phase == expected)

#ifdef WITHOUT_FREEZE
#define IS_WRITABLE(group) (group.is_owner && group.phase != COMMITTED && group.phase != ADOPTED)
#elif defined(WITHOUT_ACTIVATE)
#define IS_WRITABLE(group) (group.is_owner && group.phase != FROZEN && group.phase != COMMITTED)
#else
#define IS_WRITABLE(group) (group.is_owner && (group.phase == IDLE || group.phase == COPYING))
#endif

#ifdef WITHOUT_SEAL_CHECK
#define IS_COPY_WHOLE true
#else
#define IS_COPY_WHOLE (target.stage_count == 2 && target.version == handoff.sealed_version)
#endif

#ifdef WITHOUT_FINAL_COMMIT
#define CAN_ABORT (IS_PARTICIPANT(source) && source.phase != RELEASED)
#else
#define CAN_ABORT (IS_IN(source, COPYING) || IS_IN(source, FROZEN))
#endif

/* Without the check, a member of the source that has not applied Begin reports no handoff. */
#ifdef WITHOUT_BEGIN_INDEX
#define IS_END_REPORTED true
#else
#define IS_END_REPORTED (source.handoff_id != id)
#endif

#ifdef WITHOUT_HIGHER_GENERATION
#define OWNED_ABOVE(index, limit) (groups[index].owned_generation >= limit)
#else
#define OWNED_ABOVE(index, limit) (groups[index].owned_generation > limit)
#endif
#define IS_LATER_OWNER(index, limit, own_id) (index != own_id && OWNED_ABOVE(index, limit))
#define HAS_LATER_OWNER(limit, own_id) (IS_LATER_OWNER(0, limit, own_id) \
    || IS_LATER_OWNER(1, limit, own_id) || IS_LATER_OWNER(GROUPS - 1, limit, own_id))

inline propose_step(step) { handoff.proposed = handoff.proposed | BIT(step) }

inline end_handoff(group) { group.phase = IDLE; group.handoff_id = 0; group.stage_count = 0 }

#define IS_ACTIVATED (IS_PROPOSED(FINISH) || HAS_LATER_OWNER(NEW_GENERATION, handoff.source_id))
#ifdef WITHOUT_ACTIVATE_BEFORE_CLAIM
#define CAN_CLAIM true
#else
#define CAN_CLAIM IS_ACTIVATED
#endif

proctype run_source(byte id) {
end:
    do
    :: d_step {
        IS_PROPOSED(FREEZE) && IS_IN(source, COPYING) ->
        source.phase = FROZEN;
        handoff.staged_version[1] = source.version;
        handoff.sealed_version = source.version;
        propose_step(STAGE_CHANGES)
    }
    :: d_step {  /* The same, but the copier misses the changes. */
        IS_PROPOSED(FREEZE) && IS_IN(source, COPYING) ->
        source.phase = FROZEN;
        handoff.staged_version[1] = handoff.staged_version[0];
        handoff.sealed_version = source.version;
        propose_step(STAGE_CHANGES)
    }
    :: d_step {
        IS_PROPOSED(COMMIT) && IS_IN(source, FROZEN) ->
        source.phase = COMMITTED;
        propose_step(ADOPT)  /* By the source, or by the target after a poll. */
    }
    :: d_step {
        IS_PROPOSED(RELEASE) && IS_IN(source, COMMITTED) ->
        source.phase = RELEASED;
        source.is_owner = false;
        source.generation = NEW_GENERATION;
        source.lagging_version = source.version;
        propose_step(ACTIVATE)  /* Likewise. */
    }
    :: d_step {  /* Finish, or the Reserve for a claim of another interval. */
        IS_IN(source, RELEASED) && (IS_ACTIVATED || source.has_claimed) ->
        assert(target.handoff_id != id);  /* Otherwise the target would never be activated. */
        source.version = 0;
        source.has_claimed = false;
        end_handoff(source)
    }
    :: d_step { IS_IN(source, RELEASED) && CAN_CLAIM -> source.has_claimed = true }
    :: d_step { IS_PROPOSED(ABORT) && CAN_ABORT -> end_handoff(source); propose_step(CANCEL) }
    od
}

proctype run_target(byte id) {
end:
    do
    :: d_step {
        IS_PROPOSED(RESERVE) && target.phase == IDLE && !target.is_owner &&
        target.generation == handoff.target_generation ->
        target.phase = RESERVED;
        target.handoff_id = id
    }
    :: d_step {  /* The Reserve for a claim finishes the handoff that released the target's keys. */
        IS_PROPOSED(RESERVE) && target.phase == RELEASED && handoff.is_claimed &&
        target.generation == handoff.target_generation ->
        assert(groups[handoffs[target.handoff_id].target_id].handoff_id != target.handoff_id);
        target.version = 0;
        target.has_claimed = false;
        target.phase = RESERVED;
        target.handoff_id = id
    }
    :: d_step {  /* The source scans the interval, which is still being written. */
        IS_IN(target, RESERVED) && IS_IN(source, COPYING) && !IS_PROPOSED(STAGE_ALL) ->
        handoff.staged_version[0] = source.version;
        propose_step(STAGE_ALL)
    }
    :: d_step {  /* The target was founded with the rows as of Begin, so no scan follows. */
        IS_IN(target, RESERVED) && target.stage_count == 0 && !IS_PROPOSED(STAGE_ALL) ->
        target.version = handoff.staged_version[0];
        propose_step(STAGE_ALL)
    }
    :: d_step {
        IS_PROPOSED(STAGE_ALL) && IS_IN(target, RESERVED) && target.stage_count == 0 ->
        target.version = handoff.staged_version[0];
        target.stage_count++;
        propose_step(FREEZE)
    }
    :: d_step {
        IS_PROPOSED(STAGE_CHANGES) && IS_IN(target, RESERVED) && target.stage_count == 1 ->
        target.version = handoff.staged_version[1];
        target.stage_count++;
        propose_step(SEAL)
    }
    :: d_step {
        IS_PROPOSED(SEAL) && IS_IN(target, RESERVED) && IS_COPY_WHOLE ->
        target.phase = SEALED;
        propose_step(COMMIT);
#ifdef WITHOUT_ADOPT_BEFORE_RELEASE
        propose_step(RELEASE)
#endif
    }
    :: d_step {
        IS_PROPOSED(ADOPT) && IS_IN(target, SEALED) ->
        target.phase = ADOPTED;
        target.is_owner = true;
        target.generation = NEW_GENERATION;
        target.owned_generation = NEW_GENERATION;
        handoff.is_adopted = true;
        propose_step(RELEASE)
    }
    :: d_step { IS_PROPOSED(ACTIVATE) && IS_IN(target, ADOPTED) -> end_handoff(target) }
    :: d_step { IS_PROPOSED(ACTIVATE) && !IS_PARTICIPANT(target) -> propose_step(FINISH) }
    :: d_step {  /* The target polls the source, or consults its range map. */
        IS_PARTICIPANT(target) &&
        (IS_END_REPORTED || HAS_LATER_OWNER(handoff.source_generation, handoff.target_id)) ->
        propose_step(CANCEL)
    }
    :: d_step {
        IS_PROPOSED(CANCEL) && (IS_IN(target, RESERVED) || IS_IN(target, SEALED)) ->
        target.version = 0;
        end_handoff(target)
    }
    :: d_step {
        source.handoff_id == id && source.phase == COMMITTED ->
        assert(handoff.is_adopted || target.phase == SEALED || target.phase == ADOPTED)
    }
    od
}

/* The source takes the target's generation from its range map, which may be one behind. */
proctype begin_handoffs(byte me; byte target_id; byte staleness) {
end:
    do
    :: d_step {
        self.is_owner && self.phase == IDLE && handoff_count < HANDOFFS ->
        handoff_count++;
        self.phase = COPYING;
        self.handoff_id = handoff_count;
        handoffs[handoff_count].source_id = me;
        handoffs[handoff_count].target_id = target_id;
        handoffs[handoff_count].source_generation = self.generation;
        handoffs[handoff_count].target_generation = groups[target_id].generation - staleness;
        handoffs[handoff_count].is_claimed = groups[target_id].has_claimed;
        handoffs[handoff_count].proposed = BIT(RESERVE) | BIT(ABORT);
        handoffs[handoff_count].staged_version[0] = self.version  /* Founders of a split keep it. */
    }
    od
}

proctype run_group(byte me) {
end:
    do
    :: d_step { IS_WRITABLE(self) && last_version <= WRITES -> last_version++; self.version++ }
    :: d_step { self.lagging_version > 0 -> self.lagging_version = 0 }
    :: d_step {  /* A whole handoff at the group's other edge. */
        self.phase == IDLE && other_handoff_count < OTHER_HANDOFFS ->
        other_handoff_count++;
        self.generation++;
        self.owned_generation = (self.is_owner -> self.generation : self.owned_generation)
    }
    od
}

init {
    byte me, other;
    atomic {
        groups[0].is_owner = true;
        groups[0].version = 1;
        groups[0].owned_generation = 1;
        for (me : 1 .. HANDOFFS) { run run_source(me); run run_target(me) }
        for (me : 0 .. GROUPS - 1) {
            run run_group(me);
            for (other : 0 .. GROUPS - 1) {
                if
                :: other != me -> run begin_handoffs(me, other, 0); run begin_handoffs(me, other, 1)
                :: else
                fi
            }
        }
    }
end:
    do
    :: d_step {
        writer_count = 0;
        reader_count = 0;
        for (i : 0 .. GROUPS - 1) {
            writer_count = writer_count + IS_WRITABLE(groups[i]);
            reader_count = reader_count + groups[i].is_owner;
            assert(!groups[i].is_owner || groups[i].version == last_version);
#ifdef WITHOUT_PENDING_RELEASE
            assert(groups[i].lagging_version == 0 || groups[i].lagging_version == last_version)
#endif
        }
        assert(writer_count <= 1 && reader_count >= 1)
    }
    od
}
