/* Restarts without a watermark, and the all-voters election: consensus/{rules,campaign,leader}.py.
 *
 * Properties: a term has one leader, and every leader of a later term holds a committed entry.
 * Any number of voters reboot. Fewer than a majority have an unrecovered old disk at one time.
 *
 * A reply reaches its receiver at once, but the receiver acts on it at any later time. That
 * includes every delay, also one that outlasts a restart of the sender.
 */

#define NOBODY 255
#define BIT(voter) (1 << (voter))
#define ALL_VOTERS (BIT(VOTERS) - 1)
#define HAS(set, voter) (((set) >> (voter)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(set) (2 * COUNT(set) > VOTERS)

typedef Voter {
    byte term, vote = NOBODY;
    byte last_term, last_index;  /* Its log is this prefix of the log of `leaders[last_term]`. */
    bool is_recovering, is_candidate;
    /* Sets of voters, in its current campaign. */
    byte pre_votes;
    byte unrestarted;   /* Still in the incarnation of their pre-vote. */
    byte counted_votes, stable_votes;
    byte electors       /* Recovering, and still in the incarnation of their vote. */
}

typedef Leader {
    byte id = NOBODY;
    bool is_active;
    byte log[ENTRIES + 1];  /* The term of each entry, from index 1. */
    byte first_index, last_index, commit_index;
    byte electors;
    byte synced_index[VOTERS];   /* 0 for a voter that is not counted. */
    byte recovery_index[VOTERS]  /* For the voter's current incarnation. */
}

Voter voters[VOTERS];
Leader leaders[TERMS + 1];
byte rolled_back, reboot_count;
hidden byte i, j, k, holders;

#define self voters[me]
#define candidate voters[other]
#define leader leaders[term]

#ifdef WITHOUT_VOTE_EXCLUSION
#define IS_VOTE_COUNTED true
#else
#define IS_VOTE_COUNTED (!self.is_recovering)
#endif

#ifdef WITHOUT_ACKNOWLEDGEMENT_EXCLUSION
#define IS_ACKNOWLEDGEMENT_COUNTED true
#else
#define IS_ACKNOWLEDGEMENT_COUNTED (!self.is_recovering)
#endif

#ifdef WITHOUT_STABLE_VOTES
#define IS_VOTE_STABLE(campaign) true
#else
#define IS_VOTE_STABLE(campaign) (!self.is_recovering || HAS(campaign.unrestarted, me))
#endif

#ifdef WITHOUT_UNANIMITY
#define IS_UNANIMOUS(set) IS_MAJORITY(set)
#else
#define IS_UNANIMOUS(set) (set == ALL_VOTERS)
#endif

#ifdef WITHOUT_PRE_VOTE
#define HAS_WON_PRE_VOTE true
#else
#define HAS_WON_PRE_VOTE (!self.is_recovering || IS_UNANIMOUS((self.pre_votes | BIT(me))))
#endif

#ifdef WITHOUT_SINGLE_VOTE
#define IS_VOTE_AVAILABLE true
#else
#define IS_VOTE_AVAILABLE (self.term < candidate.term || self.vote == NOBODY || self.vote == other)
#endif

#ifdef WITHOUT_LOG_COMPARISON
#define IS_CANDIDATE_CURRENT true
#else
#define IS_CANDIDATE_CURRENT (candidate.last_term > self.last_term \
    || (candidate.last_term == self.last_term && candidate.last_index >= self.last_index))
#endif

#ifdef WITHOUT_RECOVERY_COMMIT
#define CAN_FINISH_RECOVERY true
#else
#define CAN_FINISH_RECOVERY \
    (HAS(leader.electors, me) || leader.commit_index >= leader.recovery_index[me])
#endif

inline check_leader_completeness() {
    for (i : 1 .. TERMS) {
        for (j : i + 1 .. TERMS) {
            k = leaders[i].commit_index;
            assert(leaders[j].id == NOBODY || leaders[j].log[k] == leaders[i].log[k])
        }
    }
    skip  /* A loop must not end a d_step. */
}

inline end_campaign() {
    self.is_candidate = false; self.pre_votes = 0; self.unrestarted = 0;
    self.counted_votes = 0; self.stable_votes = 0; self.electors = 0
}

inline step_down() {
    if
    :: leaders[self.term].id == me ->
        for (i : 0 .. VOTERS - 1) { leaders[self.term].synced_index[i] = 0 }
        leaders[self.term].is_active = false
    :: else
    fi;
    end_campaign()
}

inline follow_term(new_term) {
    step_down();
    self.vote = (self.term < new_term -> NOBODY : self.vote);
    self.term = new_term
}

inline cast_vote(campaign) {
    campaign.counted_votes = campaign.counted_votes | (IS_VOTE_COUNTED -> BIT(me) : 0);
    campaign.stable_votes = campaign.stable_votes | (IS_VOTE_STABLE(campaign) -> BIT(me) : 0);
    campaign.electors = campaign.electors | (self.is_recovering -> BIT(me) : 0)
}

inline append_entry() {
    leader.last_index++;
    leader.log[leader.last_index] = term
}

inline reboot_host() {
    step_down();
    for (i : 0 .. VOTERS - 1) {
        voters[i].unrestarted = voters[i].unrestarted & ~BIT(me);
        voters[i].electors = voters[i].electors & ~BIT(me)
    }
    for (i : 1 .. TERMS) {
        leaders[i].electors = leaders[i].electors & ~BIT(me);
        leaders[i].recovery_index[me] = 0
    }
    self.is_recovering = true;
    reboot_count++
}

proctype run_voter(byte me) {
end:
    do
    :: d_step {  /* Begin an election. A leadership transfer needs no pre-vote. */
        me < CANDIDATES && self.term < TERMS && HAS_WON_PRE_VOTE ->
        k = (self.is_recovering -> self.unrestarted | BIT(me) : ALL_VOTERS);
        step_down();
        self.term++;
        self.vote = me;
        self.is_candidate = true;
        self.unrestarted = k;
        cast_vote(self)
    }
    :: d_step { reboot_count < REBOOTS -> reboot_host() }
    :: atomic {  /* Reboot with an old disk: undo any number of writes. */
        d_step {
            reboot_count < REBOOTS && !IS_MAJORITY(rolled_back | BIT(me)) ->
            reboot_host();
            rolled_back = rolled_back | BIT(me)
        }
        do
        :: self.term > self.last_term -> self.term--; self.vote = NOBODY
        :: self.term > self.last_term && self.vote != NOBODY -> self.vote = NOBODY
        :: self.last_index > 0 ->
            self.last_index--;
            self.last_term = leaders[self.last_term].log[self.last_index]
        :: break
        od
    }
    od
}

proctype answer_candidate(byte me; byte other) {
end:
    do
    :: d_step {
        candidate.is_recovering && !candidate.is_candidate && candidate.term < TERMS &&
        self.term <= candidate.term && IS_CANDIDATE_CURRENT ->
        candidate.pre_votes = candidate.pre_votes | BIT(me);
        candidate.unrestarted = candidate.unrestarted | BIT(me)
    }
    :: d_step {  /* A repeated vote replaces the earlier one. */
        candidate.is_candidate && self.term <= candidate.term &&
        IS_VOTE_AVAILABLE && IS_CANDIDATE_CURRENT ->
        follow_term(candidate.term);
        self.vote = other;
        candidate.counted_votes = candidate.counted_votes & ~BIT(me);
        candidate.stable_votes = candidate.stable_votes & ~BIT(me);
        cast_vote(candidate)
    }
    od
}

#define IS_FOLLOWING (leader.id != NOBODY && self.term == term && !self.is_candidate)
#define MATCH_INDEX (self.last_term == term -> self.last_index : 0)

proctype take_part_in_term(byte me; byte term) {
end:
    do
    :: d_step {  /* Win the election. */
        self.is_candidate && self.term == term &&
        ((IS_VOTE_COUNTED && IS_MAJORITY(self.counted_votes)) || IS_UNANIMOUS(self.stable_votes)) ->
        assert(leader.id == NOBODY);
        for (i : 1 .. self.last_index) { leader.log[i] = leaders[self.last_term].log[i] }
        leader.id = me;
        leader.is_active = true;
        leader.electors = (IS_UNANIMOUS(self.stable_votes) -> self.electors & ~BIT(me) : 0);
        leader.last_index = self.last_index;
        leader.first_index = self.last_index + 1;
        if
        :: leader.last_index < ENTRIES -> append_entry()
        :: else
        fi;
        self.is_recovering = false;
        rolled_back = rolled_back & ~BIT(me);
        end_campaign();
        check_leader_completeness()
    }
    :: d_step {  /* Give up, so that a new pre-vote can begin. */
        self.is_candidate && self.term == term && self.is_recovering && term < TERMS ->
        end_campaign()
    }
    :: d_step {  /* Sync the log up to the next entry of this term, whose leader may be gone. */
        leader.id != NOBODY && self.term <= term && (leader.id != me || leader.is_active) &&
        leader.first_index <= leader.last_index && MATCH_INDEX < leader.last_index ->
        if
        :: leader.id != me -> follow_term(term)
        :: else
        fi;
        self.last_index = (self.last_term == term -> self.last_index + 1 : leader.first_index);
        self.last_term = term;
        leader.synced_index[me] = (leader.is_active && IS_ACKNOWLEDGEMENT_COUNTED ->
            self.last_index : leader.synced_index[me])
    }
    :: d_step {  /* The leader adopts the new incarnation. */
        leader.is_active && self.term <= term && self.is_recovering &&
        leader.recovery_index[me] == 0 &&
        (HAS(leader.electors, me) || leader.last_index < ENTRIES) ->
        follow_term(term);
        leader.synced_index[me] = 0;
        if
        :: HAS(leader.electors, me) -> leader.recovery_index[me] = leader.first_index
#ifdef WITHOUT_RECOVERY_ENTRY
        :: else -> leader.recovery_index[me] = leader.first_index
#else
        :: else -> append_entry(); leader.recovery_index[me] = leader.last_index
#endif
        fi
    }
    :: d_step {  /* Finish the recovery. */
        IS_FOLLOWING && self.is_recovering && leader.recovery_index[me] > 0 &&
        MATCH_INDEX >= leader.recovery_index[me] && CAN_FINISH_RECOVERY ->
        self.is_recovering = false;
        self.vote = (self.vote == NOBODY -> leader.id : self.vote);
        rolled_back = rolled_back & ~BIT(me);
        leader.recovery_index[me] = 0;
        leader.electors = leader.electors & ~BIT(me);
        leader.synced_index[me] = (leader.is_active -> self.last_index : 0)
    }
    :: d_step {  /* Propose. */
        leader.is_active && leader.id == me && leader.last_index < ENTRIES -> append_entry()
    }
    :: d_step {  /* Commit as far as possible. */
        leader.is_active && leader.id == me ->
        for (j : leader.first_index .. leader.last_index) {
            holders = 0;
            for (i : 0 .. VOTERS - 1) {
                holders = holders | (leader.synced_index[i] >= j -> BIT(i) : 0)
            }
            leader.commit_index =
                (IS_MAJORITY(holders) && j > leader.commit_index -> j : leader.commit_index)
        }
        check_leader_completeness()
    }
    od
}

init {
    byte me, other, term;
    atomic {
        for (me : 0 .. VOTERS - 1) {
            run run_voter(me);
            for (term : 1 .. TERMS) { run take_part_in_term(me, term) }
            for (other : 0 .. CANDIDATES - 1) {
                if
                :: other != me -> run answer_candidate(me, other)
                :: else
                fi
            }
        }
    }
}
