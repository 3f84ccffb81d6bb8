#include "judge/play.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <deque>

#include "judge/office.h"
#include "judge/promises.h"
#include "testing/seeded_random.h"

namespace pledger::reference {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

// Longer than any fault holds a wallet up.
constexpr Duration kLongestSilence = 15s;

void expect_shown(const json& view, const json& truth) {
  for (const auto& [name, value] : truth.items()) {
    if (view.at(name) == value) continue;
    throw Broken{"true_answers", fmt::format("{} is {} in {}", name, value.dump(), view.dump())};
  }
}

class Player {
 public:
  Player(const Script& script, Record& record) : world_(script, record) {
    while (offices_.size() < script.copies()) offices_.emplace_back(world_, offices_.size());
  }
  ~Player() { world_.loop.clear(); }

  void play() {
    set_policy();
    for (const Act& act : world_.script.acts) {
      world_.loop.run_for(act.pause + 7us);
      perform(act);
    }
    do {
      come_to_rest();
      check_waits(world_.record);
    } while (decide_what_is_held());
    for (Office& office : offices_) {
      compare_books(office.site);
      ask_after_everything(office);
      for (const auto& [name, file] : office.files) compare_result(office.site, file);
    }
    if (world_.script.longest_wait)
      check_nobody_starves(world_.record, *world_.script.longest_wait);
    check_outcomes(world_.record);
  }

 private:
  void set_policy() {
    const std::optional<Amount>& above = world_.script.approval_above;
    if (!above) return;
    const json policy{{"approval_above", to_string(*above)}};
    for (Office& office : offices_) {
      PLEDGER_CHECK(office.site.call(kBoss, "PUT /v1/policy", policy.dump()).code().empty());
    }
  }

  void perform(const Act& act) {
    Office& office = offices_.at(act.copy);
    if (act.verb >= Verb::restart) world_.note(to_string(act));
    switch (act.verb) {
      case Verb::enter:
      case Verb::try_again:
        return office.enter(act);
      case Verb::upload:
        return office.upload(act);
      case Verb::retry_file:
        return office.retry_file(act);
      case Verb::approve:
      case Verb::reject:
        return office.decide(act);
      case Verb::receive:
        return world_.send_to_party(act.orders.at(0));
      case Verb::freeze:
      case Verb::thaw:
        return world_.set_frozen(act.verb == Verb::freeze);
      case Verb::restart:
        return office.site.cut_power(act.span);
      case Verb::jam:
        return office.site.jam(act.span);
      case Verb::blind:
        return office.site.blind(act.span);
      case Verb::age:
        for (size_t count = 0; count <= ledger::kWindowSeals; ++count) world_.seal();
        return;
      case Verb::take_image:
        return office.site.take_image();
      case Verb::put_back:
        return office.site.put_back(act.span);
    }
  }

  void come_to_rest() {
    const auto& seals = world_.ledger.seals();
    ledger::Position end = 0;
    while (world_.loop.run_until([&] { return seals.back().header.end > end; }, kLongestSilence)) {
      end = seals.back().header.end;
      if (world_.loop.now() > Instant(1h)) throw Broken{"no_hang", "the wallet never stops"};
    }
    world_.read_ledger();
  }

  bool decide_what_is_held() {
    bool has_decided = false;
    for (Office& office : offices_) {
      for (std::vector<size_t> held; !(held = office.held()).empty(); has_decided = true) {
        office.decide(world_.dice.pick(held), !world_.dice.one_in(3));
        world_.loop.run_for(world_.dice.between(1us, 1s));
      }
    }
    return has_decided;
  }

  void compare_books(Site& site) const {
    const Books& books = world_.record.books;
    expect_shown(site.call(kBoss, "GET /v1/balances").json(),
                 {{"limit", to_string(books.room + books.drawn)},
                  {"drawn", to_string(books.drawn)},
                  {"cash", to_string(books.cash)},
                  {"pending", 0},
                  {"awaiting_approval", 0}});
    const json shown = site.call(kBoss, "GET /v1/lines").json();
    for (const bool is_lent : {true, false}) {
      for (const json& view : shown.at(is_lent ? "lines" : "borrowed")) {
        const Line& line = (is_lent ? books.lent : books.borrowed)
                               .at(member_named(view.at("member").get<std::string>()));
        expect_shown(view, {{"limit", to_string(line.limit)},
                            {"awaiting", to_string(line.awaiting)},
                            {"cut", to_string(line.cut)},
                            {"available", to_string(line.available())},
                            {"stopped", line.is_stopped}});
      }
    }
  }

  void ask_after_everything(Office& office) const {
    for (const Event& event : world_.record.events) {
      const Name name = name_of(event.deed.operation, event.ref);
      if (world_.record.standing(name) != &event || event.ref.starts_with("CUT ")) continue;
      if (event.deed.operation == Operation::return_release) continue;
      const json view = office.look_up(name);
      if (view.is_null()) throw Broken{"true_answers", "a copy lacks " + to_string(event)};
      expect_shown(view, {{"receipt", {{"position", event.position}}}});
      if (event.deed.operation != Operation::accept) continue;
      for (const char* clerk : kClerks) office.look_up(name, clerk);
    }
  }

  // A result has a line for each row, which says `committed` only if that is the present truth.
  void compare_result(Site& site, const Office::File& file) const {
    const std::string path = "GET /v1/imports/" + file.id;
    expect_shown(site.call(kBoss, path).json(),
                 {{"rows", file.rows.size()}, {"pending", 0}, {"awaiting_approval", 0}});
    const std::string result = site.call(kBoss, path + "/result").text;
    const std::vector<std::string> lines = absl::StrSplit(result, '\n', absl::SkipEmpty());
    if (lines.size() != file.rows.size() + 1)
      throw Broken{"true_answers", "a result has " + result};
    for (const auto& [count, status] : {std::pair("committed", "committed"),
                                        {"refused", "refused"},
                                        {"rejected", "rejected"},
                                        {"conflicts", "conflict"}}) {
      const auto has_it = [cell = fmt::format(R"("{}")", status)](const std::string& line) {
        return absl::StrContains(line, cell);
      };
      expect_shown(site.call(kBoss, path).json(), {{count, std::ranges::count_if(lines, has_it)}});
    }
    for (size_t index = 0; index < file.rows.size(); ++index) {
      const Order& row = file.rows[index];
      const Event* last = world_.record.repayment_of(row);
      if (last == nullptr) last = world_.record.standing(names_of(row).back());
      const bool has_committed = last && last->has_committed() &&
                                 last->deed.operation == row.operation &&
                                 (last->deed.amount == row.amount || is_answer(row.operation));
      const std::string& line = lines[index + 1];
      const bool says_so = absl::StrContains(line, R"("committed")");
      // A plain payment may have taken the reference of a pair.
      if (says_so != has_committed && (says_so || !row.is_pair)) {
        throw Broken{"true_answers", "a result has " + line};
      }
    }
  }

  World world_;
  std::deque<Office> offices_;
};

std::multiset<std::string> outcomes_in(const Record& record) {
  std::multiset<std::string> outcomes;
  for (const Event& event : record.events) {
    if (!event.sending) continue;
    outcomes.insert(fmt::format("{} {}: {}", to_string(event.deed.operation), event.ref,
                                to_string(event.outcome)));
  }
  return outcomes;
}

void compare_with_a_clerk_who_waits(Script script, const Record& hurried) {
  for (Act& act : script.acts) act.pause = kLongestSilence;
  Record patient;
  Player(script, patient).play();
  std::vector<std::string> differences;
  std::ranges::set_symmetric_difference(outcomes_in(hurried), outcomes_in(patient),
                                        std::back_inserter(differences));
  if (!differences.empty())
    throw Broken{"order", "it depends on waiting whether there is " + differences.front()};
}

}  // namespace

std::optional<Broken> play(const Script& script, Record& record) {
  genesis_of(script);
  const testing::SeededRandom random(script.seed);
  try {
    Player(script, record).play();
    if (script.is_one_clerks) compare_with_a_clerk_who_waits(script, record);
  } catch (const Broken& broken) {
    return broken;
  }
  return std::nullopt;
}

std::string story_of(const Script& script, const Record& record) {
  const Books& books = record.opening;
  std::string story =
      fmt::format("{} has room {}, drawn {}, cash {}, {} cores and approvals above {}.\n",
                  kMemberNames.at(script.party), to_string(books.room), to_string(books.drawn),
                  to_string(books.cash), script.cores,
                  script.approval_above ? to_string(*script.approval_above) : "no amount");
  for (size_t other = 0; other < kMemberNames.size(); ++other) {
    const Amount limit = (books.is_of_bank ? books.lent : books.borrowed)[other].limit;
    if (limit == Amount{}) continue;
    story += fmt::format("Its line with {} is {}. ", kMemberNames[other], to_string(limit));
  }
  std::multimap<Instant, std::string> lines = record.diary;
  for (const Event& event : record.events) {
    std::string line = "    " + to_string(event);
    if (const auto& sending = event.sending) {
      line += fmt::format("  [copy {} sent it at {:.3f}, having read below #{}]", sending->copy + 1,
                          sending->at.time_since_epoch().count() / 1e6, sending->read);
    }
    lines.emplace(event.at, line);
  }
  for (const auto& [at, line] : lines) {
    story += fmt::format("\n{:8.3f} {}", at.time_since_epoch().count() / 1e6, line);
  }
  return story + "\n";
}

}  // namespace pledger::reference
