/*
 * Which starts of one sequencer count as active (raft/restart_record.h, raft/member_table.h).
 * sequencer_group.pml treats such a start as a pause. Run it with check-models.
 *
 * The member crashes at any time. The leader appends the nonce of the running start, and that entry
 * is committed or overwritten. Once, the machine returns to a snapshot of its memory and its disk.
 * Starts are numbered from 0, and their random bits differ. Sets of starts are bit masks.
 *
 * Planted defects: FORGET_PREDECESSORS, ADVANCE_UNRECORDED_COUNT, ACCEPT_EQUAL_COUNT.
 */

#define STARTS 7
#define HAS(set, start) (((set) >> (start)) & 1)

byte running;
byte restart_count[STARTS];
byte predecessors[STARTS];
/* The starts whose state has reached the running one, and itself. The member does not know it. */
byte ancestors = 1;

/* The restart record. */
byte record_nonce, record_unrecorded;
byte saved_nonce, saved_unrecorded, saved_ancestors;
bool has_snapshot, has_rolled_back;

/* The recorded starts and the latest one: in the leader's log, and in its committed part. */
byte logged = 1, last_logged;
byte committed = 1, last_committed;

#if defined(FORGET_PREDECESSORS)
#define CONTINUES(set, latest) false
#elif defined(ACCEPT_EQUAL_COUNT)
#define CONTINUES(set, latest) (restart_count[latest] == restart_count[running])
#else
#define CONTINUES(set, latest) (HAS(predecessors[running], latest) && !HAS(set, running))
#endif
#define IS_SUPERSEDED(set, latest) \
  (latest != running && restart_count[latest] >= restart_count[running] && !CONTINUES(set, latest))

inline restart() {
  running++;
  restart_count[running] = restart_count[record_nonce] + 1;
  predecessors[running] = record_unrecorded;
  ancestors = ancestors | (1 << running);
#ifdef ADVANCE_UNRECORDED_COUNT
  record_nonce = running
#else
  record_unrecorded = record_unrecorded | (1 << running)
#endif
}

inline check_invariants() {
  /* A start that counts as active has the state of the latest recorded one. */
  assert(IS_SUPERSEDED(logged, last_logged) || HAS(ancestors, last_logged));
  assert(IS_SUPERSEDED(committed, last_committed) || HAS(ancestors, last_committed));
  /* Crashes alone never cost the member its vote. */
  assert(has_rolled_back ||
         !(IS_SUPERSEDED(logged, last_logged) || IS_SUPERSEDED(committed, last_committed)))
}

#define STEP(guard, action) d_step { guard -> action; check_invariants() }

active proctype member() {
end:
  do
  :: STEP(running < STARTS - 1, restart())
  :: STEP(!HAS(logged, running) && !IS_SUPERSEDED(committed, last_committed),
          logged = logged | (1 << running); last_logged = running)
  :: STEP(logged != committed, committed = logged; last_committed = last_logged)
  :: STEP(logged != committed, logged = committed; last_logged = last_committed)
  :: STEP(HAS(committed, running), record_nonce = running; record_unrecorded = 0)
  :: STEP(!has_snapshot,
          has_snapshot = true; saved_nonce = record_nonce; saved_unrecorded = record_unrecorded;
          saved_ancestors = ancestors)
  :: STEP(has_snapshot && !has_rolled_back && running < STARTS - 1,
          has_rolled_back = true; record_nonce = saved_nonce; record_unrecorded = saved_unrecorded;
          ancestors = saved_ancestors; restart())
  od
}
