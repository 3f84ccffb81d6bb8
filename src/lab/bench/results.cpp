#include "bench/results.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/files.h"
#include "bench/json_lines.h"

namespace pledger::bench {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 3> kOutcomeNames{"committed", "refused", "conflict"};
constexpr std::array kReturned{std::pair("returned_room", &pool::Balances::room),
                               std::pair("returned_cash", &pool::Balances::cash)};

class Reader {
 public:
  explicit Reader(const Workload& workload) : results(workload), directory_(workload) {
    for (size_t index = workload.requests.size(); index-- > 0;) {
      const Request& request = workload.requests[index];
      unanswered_[{request.party, request.ref}].push_back(index);
    }
  }

  Result<> take(const json& line) {
    const auto party = directory_.find(line.at("party"));
    PLEDGER_TRY(party);
    return line.contains("ref") ? take_answer(*party, line) : take_closing(*party, line);
  }

  Results results;

 private:
  Result<> take_answer(MemberId party, const json& line) {
    auto& waiting = unanswered_[{party, line.at("ref")}];
    if (waiting.empty()) return fail("bad_line", "this answers no request");
    const auto* name = std::ranges::find(kOutcomeNames, line.at("outcome").get<std::string>());
    if (name == kOutcomeNames.end()) return fail("bad_line", "the outcome is not known");
    results.answers[waiting.back()] = Answered{static_cast<Outcome>(name - kOutcomeNames.begin()),
                                               line.at("entered"), line.at("answered")};
    waiting.pop_back();
    return {};
  }

  Result<> take_closing(MemberId party, const json& line) {
    const auto limit = amount_at(line, "limit");
    const auto drawn = amount_at(line, "drawn");
    PLEDGER_TRY(limit);
    PLEDGER_TRY(drawn);
    Closing& closing = results.closings[party].emplace(Closing{*limit, *drawn});
    for (const auto& [name, part] : kReturned) {
      if (!line.contains(name)) continue;
      PLEDGER_TRY(
          amount_at(line, name).map([&](Amount amount) { closing.returned.*part = amount; }));
    }
    return {};
  }

  Directory directory_;
  absl::flat_hash_map<std::pair<MemberId, std::string>, std::vector<size_t>> unanswered_;
};

}  // namespace

std::string_view to_string(Outcome outcome) { return kOutcomeNames[static_cast<size_t>(outcome)]; }

Result<> write_results(const std::filesystem::path& file, const Workload& workload,
                       const Results& results) {
  std::string text;
  for (size_t index = 0; index < workload.requests.size(); ++index) {
    const Request& request = workload.requests[index];
    const auto& answer = results.answers[index];
    if (!answer) continue;
    text +=
        fmt::format(R"({{"party":{},"ref":{},"outcome":"{}","entered":{:.6f},"answered":{:.6f}}})",
                    quote(workload.name_of(request.party)), quote(request.ref),
                    to_string(answer->outcome), answer->entered_s, answer->answered_s);
    text += '\n';
  }
  for (MemberId party = 0; party < results.closings.size(); ++party) {
    const auto& closing = results.closings[party];
    if (!closing) continue;
    text += fmt::format(R"({{"party":{},"limit":"{}","drawn":"{}")", quote(workload.name_of(party)),
                        notes::to_string(closing->limit), notes::to_string(closing->drawn));
    for (const auto& [name, part] : kReturned) {
      if (closing->returned.*part == Amount{}) continue;
      text += fmt::format(R"(,"{}":"{}")", name, notes::to_string(closing->returned.*part));
    }
    text += "}\n";
  }
  return write_file(file, as_bytes(text));
}

Result<Results> read_results(std::span<const std::filesystem::path> files,
                             const Workload& workload) {
  Reader reader(workload);
  for (const auto& file : files) {
    PLEDGER_TRY(read_json_lines(file, [&](const json& line) { return reader.take(line); }));
  }
  return std::move(reader.results);
}

}  // namespace pledger::bench
