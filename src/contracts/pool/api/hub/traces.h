// Finds the entries that a new credit may repeat, and the debits that may take it back, when it
// has another id than they. Each entry leaves traces: its ids without the amount, and its amount.
//
// A credit that meets a trace from within a week waits for a clerk, unless the two are known to be
// different wires. They are if they have different payers, UETRs or ids of the payer's, or if one
// statement or notification lists both. And a bank gives a wire one reference in all its
// statements, and one in all its notifications. So an equal amount alone casts a doubt only on a
// credit from a kind of file in which the other has not been seen, and not if each plainly names
// other loans.
//
// A bank may take a credit back long after, so a debit that shares an id counts at any later date.
// An entry with several transactions may be taken back as one sum, and the other way round.
//
// The traces of amounts are kept apart by party, so that strangers' entries cost a credit nothing.
#pragma once

#include "contracts/pool/api/hub/paybacks.h"

namespace pledger::hub {

inline constexpr int kDaysApart = 7;  // At most, between the dates that one wire may be given.

// The amounts that a wire may have with or without the charges of the banks on its way.
struct NearAmounts {
  explicit NearAmounts(notes::Amount amount);
  bool has(notes::Amount other) const { return least <= other && other <= most; }

  notes::Amount least;
  notes::Amount most;
};

// How an entry was first listed in one kind of file.
struct Sighting {
  std::string statement;
  std::string page;
  std::string entry_ref;
  std::string transaction_id;
  std::string particulars;  // A hash.
};
// In statements, and in notifications. An entry that release 0.7 saved may have neither.
using Sightings = std::array<std::optional<Sighting>, 2>;

class Traces {
 public:
  using ListId = uint64_t;  // Of all that one statement, notification or page lists.
  using IsListedToo = absl::FunctionRef<bool(const std::string& entry)>;
  struct Credit {
    const std::string& entry;
    const iso20022::ListedMovement& movement;
    ListId list = 0;
    const std::set<pool::Place>& loans;  // That it would be booked on, if it can be.
  };

  explicit Traces(Hub& hub) : hub_(hub), store_(hub.context.wallet.store()) {}

  // Gives a slice of the entries that lack traces theirs, and says whether any is left.
  Result<bool> catch_up();
  // Call it once every entry that is saved has its traces.
  Result<> note_caught_up();

  Result<Sightings> sightings_of(const std::string& entry) const;
  // For an entry's first sighting in that kind of file. `sightings` includes it.
  void note_sighting(const std::string& entry, const iso20022::ListedMovement& movement,
                     ListId list, const Sightings& sightings);
  // For a debit that is no order's, which may thus take a credit back.
  void note_debit(const std::string& entry, const iso20022::ListedMovement& debit);
  // So that a clerk who types the wire in afterwards is asked.
  void note_paybacks(const std::string& entry, std::span<const wallet::Request> paybacks);
  Result<> note_paybacks_of(const std::string& entry);

  Result<Verdict> doubt_about(const Credit& credit, IsListedToo is_listed_too);
  // Fails with `lookalike` if it is a payback that an entry may have booked.
  static Result<> check_is_not_booked(const Context& context, const wallet::Request& typed);

 private:
  struct Trace {
    enum class Role : uint8_t { credit, reversal, debit };
    friend constexpr Role last_value(Role) { return Role::debit; }

    std::string entry;
    Role role{};
    pool::Date day;
    std::vector<notes::Amount> sums;  // Its amount, and then any gross amount and its entry's.
    std::string party{};
    std::string uetr{};
    std::string end_to_end{};
  };
  // What a trace has in common with the credit that finds it. The second is the payer's own id.
  enum class Link : uint8_t { id, end_to_end, id_of_its_entry, like_sum, reversed_sum };
  // Traces with one name are ordered by their days, or else by their amounts.
  struct Range {
    uint64_t name = 0;
    uint64_t first = 0;
    uint64_t last = 0;
    Link link = Link::like_sum;
  };
  struct Search {
    std::optional<Trace> found{};
    bool has_given_up = false;  // There were too many to look at.
  };
  enum class Fit : uint8_t { may_be_it, is_another, is_spent };
  using Judge = absl::FunctionRef<Result<Fit>(const Trace&)>;

  Trace trace_of(const std::string& entry, const iso20022::ListedMovement& movement) const;
  void leave(const Trace& trace, const iso20022::ListedMovement& movement, ListId list,
             const Sightings& sightings);
  void put(uint64_t name, uint64_t place, ListId list, const Trace& trace);
  static void add_ranges_near(notes::Amount sum, pool::Date day, uint8_t kind,
                              const std::string& group, std::vector<Range>& ranges);
  static std::vector<Range> ranges_for(const iso20022::ListedMovement& credit, const Trace& own);
  Result<Fit> fit_of(const Credit& asked, const Trace& own, const Trace& other, Link link,
                     IsListedToo is_listed_too) const;
  Result<Fit> fit_of_debit(const Trace& own, const Trace& debit, Link link) const;
  Result<Fit> fit_of_credit(const Trace& own, const Trace& other, bool share_an_id) const;
  Result<bool> pays_other_loans(const Credit& credit, const std::string& entry) const;
  static Result<Search> seek(wallet::Store& store, const Range& range, ListId passed_over,
                             Judge judge);

  Hub& hub_;
  wallet::Store& store_;
  uint64_t untraced_before_ = INT64_MAX;  // An entry's number.
};

}  // namespace pledger::hub
