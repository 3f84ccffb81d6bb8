#pragma once

#include <cstdint>
#include <string_view>

namespace pledger::wallet {

inline constexpr std::string_view kPendingTable = "pending";  // By ticket.
inline constexpr std::string_view kAnswersTable =
    "answers";  // By operation and ref: the newest round.
// By operation and ref: the last round of a pair's first half that committed, if it has later ones.
inline constexpr std::string_view kStandingTable = "standing_firsts.1";
// By operation, ref and round: each commit that lasts, once a later round has taken its answer's
// row.
inline constexpr std::string_view kLastingTable = "lasting_commits.1";
// By ticket: the open requests that a later one of their clerk or file may have passed. A row for
// the ticket zero says that the table lacks none, as it does in a store of release 0.5 or 0.6.
inline constexpr std::string_view kBoundTable = "bound_requests.1";

// An answer's first byte is 128 plus its version. Release 0.1's began with their operation, which
// is smaller.
inline constexpr uint8_t kAnswerVersionBase = 128;
inline constexpr uint8_t kAnswerVersion = kAnswerVersionBase + 2;

}  // namespace pledger::wallet
