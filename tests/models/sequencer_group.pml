/*
 * Election, commit and recovery of the sequencer group (src/raft). Run it with check-models.
 *
 * Messages. A request of a campaign, or an append of any prefix of a leader's log, can be received
 * at any later time, any number of times or never, also after its sender was deposed or restarted.
 * A reply enters a tally at once, and the sender acts on the tally at any later time, which covers
 * delayed and lost replies.
 *
 * A late vote for a campaign that has won is left out: it is an empty append that also uses up a vote.
 *
 * Disks. A member restarts with any earlier term and any older log, including none, while no other member is
 * recovering from such a restart. A restart with an intact disk only makes a member count for less,
 * so it adds no unsafe behaviour and is left out.
 *
 * Hosts. With PAIRED, two members share each host and failure domain (2+1, 2+2+1 and so on). Both may then
 * restart with old disks, at different times, and the quorum rule is that of raft/quorum.h.
 * A start that continues a restart record equals a pause. Two processes with one id are not modelled.
 *
 * Voters. With ADD_VOTER or REMOVE_VOTER, the entry with that number adds or removes the last member.
 * A tally uses the voters of its campaign's log, and knows of a commit as soon as it has happened,
 * which admits the most quorums. Both need PAIRED.
 *
 * Versions. With VERSION_ENTRY, the entry with that number raises the cluster version to 4. A campaign
 * whose log lacks it may run release 0.2.1, which never counts the previous voters.
 *
 * Logs. Entries form a tree, and a log is the number of its last entry; 0 is the empty log. This is
 * faithful as long as each term has one leader, which is asserted.
 *
 * Members are anonymous: each is one packed word, and the words are kept sorted.
 *
 * Parameters: MEMBERS, CAMPAIGNS (at most 3), ENTRIES (at most 3), ROLLBACKS, PAIRED, ADD_VOTER,
 * REMOVE_VOTER, VERSION_ENTRY. These reduce the search: INITIAL_LEADER (that member has won campaign 1
 * with all votes), CANDIDATE_HOST (only its members campaign), and ERASED_HOST (only its members lose
 * their disks, and entirely).
 * Planted defects: ORDINARY_VOTE, REJOIN_WITHOUT_COMMIT, REJOIN_WITH_OLD_ENTRY, VOTE_WITHOUT_NONCE,
 * COUNT_STALE_REQUESTS, IGNORE_DOMAINS, ONE_HOST_QUORUM, FOUR_OF_SIX, IGNORE_UNCOMMITTED_CHANGE,
 * IGNORE_PREVIOUS_VOTERS, IGNORE_VERSION.
 */

#define MAJORITY (voter_count / 2 + 1)

/* Fields of a member's word, as offset and width. Campaigns and entries are numbered from 1. */
#define TERM 0, 2
#define VOTED_FOR 2, 2                         /* A campaign, or 0. */
#define LOG 4, 3
#define RECOVERING 7, 1
#define OWN_CAMPAIGN 8, 2                      /* Running or won, in this incarnation. */
#define VOTE(c) (8 + 2 * (c)), 2               /* The SUPPORT that campaign c has received. */
#define ACK(e) (14 + 2 * (e)), 2               /* The SUPPORT that entry e has received. */
#define FORMER_CAMPAIGN 24, 2                  /* Of the previous incarnation; for one defect. */
#define HOST 26, 2                             /* With PAIRED. */
/* Of a recovering member: later campaigns and entries began after its restart. */
#define LAST_STALE_CAMPAIGN 22, 2
#define LAST_STALE_ENTRY 28, 2
#define IS_CHANGED_VOTER 30, 1                 /* The member that is added or removed. */

#define GET_BITS(m, offset, width) ((member[m] >> (offset)) & ((1 << (width)) - 1))
#define SET_BITS(m, value, offset, width) \
  member[m] = (member[m] & ~(((1 << (width)) - 1) << (offset))) | ((value) << (offset))
#define GET(m, field) GET_BITS(m, field)
#define SET(m, field, value) SET_BITS(m, value, field)

#define RECOVERING_SUPPORT 1
#define ACTIVE_SUPPORT 3
#define SUPPORT(m) (GET(m, RECOVERING) -> RECOVERING_SUPPORT : ACTIVE_SUPPORT)
/* A recovering member counts only toward campaigns and entries that began after its restart. */
#ifdef COUNT_STALE_REQUESTS
#define SUPPORT_IF(m, is_fresh) SUPPORT(m)
#else
#define SUPPORT_IF(m, is_fresh) (GET(m, RECOVERING) && !(is_fresh) -> 0 : SUPPORT(m))
#endif
#ifdef ONE_HOST_QUORUM
#define HAS_TWO_HOSTS 1
#else
#define HAS_TWO_HOSTS ((supporting_hosts & (supporting_hosts - 1)) != 0)
#endif

/* These describe the log of campaign c. */
#define HAS_ENTRY(e) CONTAINS(campaign_log[c], e)
#define HAS_COMMITTED_ENTRY(e) (HAS_ENTRY(e) && ((committed_prefix >> (e)) & 1))
#if defined(ADD_VOTER)
#define CHANGE_ENTRY ADD_VOTER
#define INITIAL_VOTER_COUNT (MEMBERS - 1)
#define IS_INITIAL_VOTER(m) (!GET(m, IS_CHANGED_VOTER))
#define IS_VOTER(m) (!GET(m, IS_CHANGED_VOTER) || HAS_ENTRY(ADD_VOTER))
#elif defined(REMOVE_VOTER)
#define CHANGE_ENTRY REMOVE_VOTER
#define INITIAL_VOTER_COUNT MEMBERS
#define IS_INITIAL_VOTER(m) 1
#define IS_VOTER(m) (!GET(m, IS_CHANGED_VOTER) || !HAS_ENTRY(REMOVE_VOTER))
#else
#define INITIAL_VOTER_COUNT MEMBERS
#define IS_INITIAL_VOTER(m) 1
#define IS_VOTER(m) 1
#endif
#ifdef CHANGE_ENTRY
#define HAS_UNCOMMITTED_CHANGE (HAS_ENTRY(CHANGE_ENTRY) && !HAS_COMMITTED_ENTRY(CHANGE_ENTRY))
#else
#define HAS_UNCOMMITTED_CHANGE 0
#endif
#if defined(VERSION_ENTRY) && !defined(IGNORE_VERSION)
#define HAS_VERSION_4 HAS_COMMITTED_ENTRY(VERSION_ENTRY)
#else
#define HAS_VERSION_4 1
#endif
#if defined(IGNORE_PREVIOUS_VOTERS)
#define COUNTS_PREVIOUS_VOTERS 0
#elif defined(VERSION_ENTRY)
#define COUNTS_PREVIOUS_VOTERS HAS_ENTRY(VERSION_ENTRY)
#else
#define COUNTS_PREVIOUS_VOTERS 1
#endif
#define LACKS_PREVIOUS_MAJORITY (COUNTS_PREVIOUS_VOTERS && HAS_UNCOMMITTED_CHANGE && \
  INITIAL_VOTER_COUNT == 6 && initial_supporter_count < 4)
#if defined(FOUR_OF_SIX)
#define HAS_FIVE_OF_SIX (voter_count == 6 && total_count >= 4)
#elif defined(IGNORE_UNCOMMITTED_CHANGE)
#define HAS_FIVE_OF_SIX (voter_count == 6 && total_count == 5)
#else
#define HAS_FIVE_OF_SIX \
  (voter_count == 6 && total_count == 5 && HAS_VERSION_4 && !HAS_UNCOMMITTED_CHANGE)
#endif
#if defined(PAIRED) && !defined(IGNORE_DOMAINS)
#define IS_MAJORITY_WITHOUT(host) (total_count - recovering_support[host] >= MAJORITY)
#define HAS_QUORUM (total_count == voter_count || HAS_FIVE_OF_SIX || \
  (HAS_TWO_HOSTS && IS_MAJORITY_WITHOUT(0) && IS_MAJORITY_WITHOUT(1) && \
   IS_MAJORITY_WITHOUT(2) && IS_MAJORITY_WITHOUT(3)))
#else
#define HAS_QUORUM (active_count >= MAJORITY || total_count >= MAJORITY + 1)
#endif
#ifdef CANDIDATE_HOST
#define MAY_CAMPAIGN(m) (GET(m, HOST) == CANDIDATE_HOST)
#else
#define MAY_CAMPAIGN(m) 1
#endif
#if defined(ERASED_HOST)
#define MAY_ROLL_BACK(m) (GET(m, HOST) == ERASED_HOST)
#elif defined(PAIRED)
#define MAY_ROLL_BACK(m) (recovering_count == 0 || GET(m, HOST) == recovering_host)
#else
#define MAY_ROLL_BACK(m) (recovering_count == 0 || GET(m, RECOVERING))
#endif

#define CONTAINS(log, e) ((ancestors[log] >> (e)) & 1)
#define ENTRY_TERM(e) campaign_term[entry_campaign[e]]
/* Of two logs that end in the same term, the longer has the higher entry number. */
#define IS_UP_TO_DATE(log, other) \
  (ENTRY_TERM(log) > ENTRY_TERM(other) || (ENTRY_TERM(log) == ENTRY_TERM(other) && log >= other))
#define IS_LEADER(m) (((won >> GET(m, OWN_CAMPAIGN)) & 1) == 1)

int member[MEMBERS];

byte campaign_count;
byte campaign_term[CAMPAIGNS + 1];
byte campaign_log[CAMPAIGNS + 1]; /* The candidate's log, and then the leader's. */
byte won;                         /* A set of campaigns. */
byte ended;                       /* Campaigns whose member has a later term or has restarted. */

byte entry_count;
byte entry_campaign[ENTRIES + 1];
byte ancestors[ENTRIES + 1];      /* A set of entries, with the entry itself. */
byte committed;                   /* Entries that a leader committed by counting replies. */
byte committed_prefix;            /* Those and their ancestors. */

byte rollback_count;
byte recovering_count;
byte recovering_host;

/* The choices of one step: a member, a campaign or term, and an entry. Zero between steps. */
byte m, c, e;
hidden byte i, j, active_count, total_count, supporting_hosts, recovering_support[4];
hidden byte voter_count, initial_supporter_count, support;
hidden int word;

inline count_support(offset) {
  active_count = 0;
  total_count = 0;
  supporting_hosts = 0;
  voter_count = 0;
  initial_supporter_count = 0;
  for (i : 0 .. 3) {
    recovering_support[i] = 0
  }
  for (i : 0 .. MEMBERS - 1) {
    support = GET_BITS(i, offset, 2);
    initial_supporter_count = initial_supporter_count + (support != 0 && IS_INITIAL_VOTER(i));
    support = (IS_VOTER(i) -> support : 0);
    voter_count = voter_count + IS_VOTER(i);
    supporting_hosts = supporting_hosts | ((support != 0) << GET(i, HOST));
    recovering_support[GET(i, HOST)] =
      recovering_support[GET(i, HOST)] + (support == RECOVERING_SUPPORT);
    active_count = active_count + (support == ACTIVE_SUPPORT);
    total_count = total_count + (support != 0)
  }
}

inline end_own_campaign() {
  ended = ended | (1 << GET(m, OWN_CAMPAIGN));
  SET(m, OWN_CAMPAIGN, 0)
}

inline adopt_term(term) {
  if
  :: term > GET(m, TERM) -> SET(m, TERM, term); SET(m, VOTED_FOR, 0); end_own_campaign()
  :: else
  fi
}

inline start_campaign() {
  campaign_count++;
  campaign_term[campaign_count] = GET(m, TERM) + 1;
  campaign_log[campaign_count] = GET(m, LOG);
  adopt_term(campaign_term[campaign_count]);
  SET(m, OWN_CAMPAIGN, campaign_count);
  SET(m, VOTED_FOR, campaign_count);
  SET(m, VOTE(campaign_count), SUPPORT(m))
}

inline receive_vote_request() {
  adopt_term(campaign_term[c]);
  j = GET(m, VOTED_FOR);
#ifdef VOTE_WITHOUT_NONCE
  for (i : 0 .. MEMBERS - 1) {
    j = (GET(i, OWN_CAMPAIGN) == c && GET(i, FORMER_CAMPAIGN) == j -> 0 : j)
  }
#endif
  if
  :: (j == 0 || j == c) && IS_UP_TO_DATE(campaign_log[c], GET(m, LOG)) ->
     SET(m, VOTED_FOR, c);
     SET(m, VOTE(c), GET(m, VOTE(c)) | SUPPORT_IF(m, c > GET(m, LAST_STALE_CAMPAIGN)))
  :: else
  fi
}

inline count_votes() {
  count_support(8 + 2 * c);
  won = won | ((HAS_QUORUM && !LACKS_PREVIOUS_MAJORITY) << c)
}

inline append_entry() {
  entry_count++;
  entry_campaign[entry_count] = c;
  ancestors[entry_count] = ancestors[campaign_log[c]] | (1 << entry_count);
  campaign_log[c] = entry_count
}

/* The leader writes its own log with this step too, in parallel with its followers. */
inline receive_entries() {
  adopt_term(campaign_term[c]);
  if
  :: GET(m, OWN_CAMPAIGN) != c -> end_own_campaign()
  :: else
  fi;
  SET(m, LOG, (CONTAINS(GET(m, LOG), e) -> GET(m, LOG) : e));
  for (j : 1 .. entry_count) {
    if
    :: entry_campaign[j] == c && CONTAINS(e, j) ->
       SET(m, ACK(j), GET(m, ACK(j)) | SUPPORT_IF(m, j > GET(m, LAST_STALE_ENTRY)))
    :: else
    fi
  }
}

inline count_acknowledgements() {
  count_support(14 + 2 * e);
  committed = committed | ((HAS_QUORUM && !LACKS_PREVIOUS_MAJORITY) << e);
  committed_prefix = committed_prefix | ((committed >> e) & 1) * ancestors[e]
}

inline restart_with_old_disk() {
  rollback_count++;
#ifdef VOTE_WITHOUT_NONCE
  SET(m, FORMER_CAMPAIGN, GET(m, OWN_CAMPAIGN));
#endif
  end_own_campaign();
  SET(m, TERM, c);
  SET(m, VOTED_FOR, 0);
  SET(m, LOG, e);
  recovering_count = recovering_count + 1 - GET(m, RECOVERING);
  recovering_host = GET(m, HOST);
#ifndef ORDINARY_VOTE
  SET(m, RECOVERING, 1);
#endif
  SET(m, LAST_STALE_CAMPAIGN, campaign_count);
  SET(m, LAST_STALE_ENTRY, entry_count)
}

inline become_active() {
  SET(m, RECOVERING, 0);
  recovering_count--;
  recovering_host = (recovering_count == 0 -> 0 : recovering_host);
  SET(m, LAST_STALE_CAMPAIGN, 0);
  SET(m, LAST_STALE_ENTRY, 0)
}

#if defined(REJOIN_WITHOUT_COMMIT)
#define IS_REJOIN_ENTRY(e) (e > GET(m, LAST_STALE_ENTRY))
#elif defined(REJOIN_WITH_OLD_ENTRY)
#define IS_REJOIN_ENTRY(e) ((committed >> e) & 1)
#else
#define IS_REJOIN_ENTRY(e) (e > GET(m, LAST_STALE_ENTRY) && ((committed >> e) & 1))
#endif

inline check_safety() {
  for (i : 1 .. campaign_count) {
    if
    :: (won >> i) & 1 ->
       for (j : i + 1 .. campaign_count) {
         /* A term has one leader. */
         assert(!((won >> j) & 1) || campaign_term[i] != campaign_term[j])
       }
       for (j : 1 .. entry_count) {
         /* Every later leader has every committed entry. */
         assert(!((committed >> j) & 1) || campaign_term[i] < ENTRY_TERM(j) ||
                CONTAINS(campaign_log[i], j))
       }
    :: else
    fi
  }
}

/* Forgets tallies that nobody will read, and sorts the members, so that equal states coincide. */
inline normalize_state() {
  word = 0;
  for (j : 1 .. campaign_count) {
    word = word | ((((won | ended) >> j) & 1) * 3 << (8 + 2 * j))
  }
  for (j : 1 .. entry_count) {
    word = word | ((((committed >> j) | (ended >> entry_campaign[j])) & 1) * 3 << (14 + 2 * j))
  }
  for (i : 0 .. MEMBERS - 1) {
    member[i] = member[i] & ~word
  }
  for (i : 1 .. MEMBERS - 1) {
    j = i;
    do
    :: j > 0 && member[j - 1] > member[j] ->
       word = member[j]; member[j] = member[j - 1]; member[j - 1] = word; j--
    :: else -> break
    od
  }
  ended = ended | 1;
  m = 0;
  c = 0;
  e = 0
}

#define STEP(guard, action) d_step { guard -> action; check_safety(); normalize_state() }

active proctype group() {
  d_step {
    ancestors[0] = 1;
#ifdef PAIRED
    for (i : 0 .. MEMBERS - 1) {
      SET(i, HOST, i / 2)
    }
#endif
#ifdef CHANGE_ENTRY
    SET(MEMBERS - 1, IS_CHANGED_VOTER, 1);
#endif
#ifdef INITIAL_LEADER
    for (i : 0 .. MEMBERS - 1) {
      SET(i, TERM, 1);
      SET(i, VOTED_FOR, 1)
    }
    SET(INITIAL_LEADER, OWN_CAMPAIGN, 1);
    campaign_count = 1;
    campaign_term[1] = 1;
    won = 1 << 1;
#endif
    ended = 1
  }
  do
  :: atomic {
       /* Of equal members, only the last takes a step. */
       do
       :: m < MEMBERS - 1 -> m++
       :: m == MEMBERS - 1 || member[m] != member[m + 1] -> break
       od;
       if
       :: STEP(campaign_count < CAMPAIGNS && GET(m, TERM) < 3 && MAY_CAMPAIGN(m), start_campaign())
       :: c = GET(m, OWN_CAMPAIGN);
          if
          :: STEP(c != 0 && !IS_LEADER(m), count_votes())
          :: STEP(IS_LEADER(m) && entry_count < ENTRIES, append_entry())
          :: IS_LEADER(m) -> select (e : 0 .. entry_count);
             if
             :: STEP(entry_campaign[e] == c, count_acknowledgements())
             :: else -> m = 0; c = 0; e = 0
             fi
          :: else -> m = 0; c = 0
          fi
       :: select (c : 0 .. campaign_count);
          if
          :: STEP(c != 0 && campaign_term[c] >= GET(m, TERM) && !((won >> c) & 1),
                  receive_vote_request())
          :: c != 0 && campaign_term[c] >= GET(m, TERM) && ((won >> c) & 1) ->
             select (e : 0 .. entry_count);
             if
             :: STEP(CONTAINS(campaign_log[c], e), receive_entries())
             :: STEP(GET(m, RECOVERING) && entry_campaign[e] == c && IS_REJOIN_ENTRY(e) &&
                     GET(m, TERM) == campaign_term[c] && CONTAINS(GET(m, LOG), e),
                     become_active())
             :: else -> m = 0; c = 0; e = 0
             fi
          :: else -> m = 0; c = 0
          fi
       :: rollback_count < ROLLBACKS && MAY_ROLL_BACK(m) ->
#ifndef ERASED_HOST
          select (c : 0 .. GET(m, TERM));
          select (e : 0 .. entry_count);
#endif
          if
          :: STEP(ENTRY_TERM(e) <= c && (CONTAINS(GET(m, LOG), e) || ENTRY_TERM(e) < GET(m, TERM)),
                  restart_with_old_disk())
          :: else -> m = 0; c = 0; e = 0
          fi
       fi
     }
  od
}
