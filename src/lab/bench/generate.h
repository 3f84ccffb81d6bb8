// Makes workloads of uneven traffic. The same settings give the same file.
#pragma once

#include "bench/workload.h"
#include "regions/world.h"

namespace pledger::bench {

// How many of each of a quarter-end's hard moments there are. Each adds a party.
struct Events {
  uint32_t files = 0;  // Rows at once from an exporter, and a colleague's requests beside them.
  uint32_t bank_files = 0;  // Grants at once from a bank.
  uint32_t file_rows = 2000;
  bool file_repays = true;   // Whether a fifth of an exporter's rows are repayments.
  uint32_t races = 0;        // Clerks race for a limit; every second one fills it to the cent.
  uint32_t wholes = 0;       // The whole balance after 500 draws; every second one after grants.
  uint32_t swings = 0;       // Clerks draw and repay at once, at a limit that is nearly used up.
  uint32_t bursts = 0;       // A dormant party's clerks enter hundreds of small requests at once.
  uint32_t paybacks = 0;     // Repayments that need cash which a bank has only just paid back.
  uint32_t fresh_draws = 0;  // A draw that needs a grant which was final a second before.
  uint32_t echoes = 0;       // Thirty repeats of one ref.
  uint32_t programs = 0;     // Four programs of one party draw and repay from start to end.
  uint32_t rollovers = 0;    // One program repays its oldest draws to make room for new ones.
  double program_rate = 20;  // Requests a second, of each party of those two kinds.
};

struct Traffic {
  uint64_t seed = 1;
  uint32_t banks = 40;
  uint32_t exporters = 3000;
  uint32_t clerks = 12000;
  double rate = 2000;  // Requests a second, as a Poisson stream.
  double seconds = 60;
  double idle_s = 0;           // Before the first of those seconds.
  double zipf = 1.0;           // The k-th busiest exporter has a share like 1/k^zipf.
  double amount_spread = 1.5;  // The sigma of log-normal amounts, whose median is 5,000.00.
  double headroom = 10;        // Opening balances over what the requests need. Tight is 1.2.
  // This share of the exporters, and the busiest, stay within a tenth of their limits.
  double near_limit_share = 0;
  double grant_share = 0.04;
  double payment_share = 0;  // Exporters pay their own bank, which accepts.
  double refusal_share = 0;  // Draws that no limit covers.
  double repeat_share = 0;   // Lines that repeat an earlier ref; a tenth with another amount.
  // Each span of this many seconds has its requests in its first second. 1 is an even stream.
  double pulse_s = 1;
  // After each span of this many seconds, other exporters are the busy ones. 0 means never.
  double shift_s = 0;
  // With this, every member gets a region, and an exporter's bank is in its own if any is.
  std::optional<regions::World> world;
  std::optional<regions::RegionId> home;  // Of all members, if set.
  // For each span of this many seconds, the next region sends `peak_share` of the requests, and
  // the others share the rest by their members. 0 means that there is no peak.
  double peak_s = 0;
  double peak_share = 0.9;
  uint32_t ref_length = 12;  // A ref's number is padded to this, and never cut.
  Events events;

  Amount with_headroom(Amount need) const;
  std::string ref(std::string_view kind, size_t number) const;
};

Workload generate(const Traffic& traffic);

}  // namespace pledger::bench
