#include "consortium/proposal.h"

#include <fmt/format.h>

#include "base/overloaded.h"
#include "consortium/json.h"

namespace pledger::consortium {
namespace {

constexpr uint8_t kProposalVersion = 1;
constexpr size_t kMostNamed = 20;

std::string words_for(const ledger::ValidatorChange& change) {
  std::vector<std::string> parts;
  parts.reserve(change.add.size() + change.remove.size());
  for (const auto& [info, peer_address, client_address] : change.add) {
    parts.push_back(fmt::format("add {}, run by {} at {} and {} with the signing key {}", info.name,
                                info.operator_name, peer_address, client_address,
                                hex_of(info.signer)));
  }
  for (const std::string& name : change.remove) parts.push_back("remove " + name);
  return fmt::format("Change the validators: {}", fmt::join(parts, "; "));
}

}  // namespace

Bytes encode_proposal(const Proposal& proposal) {
  return encode_versioned(kProposalVersion, proposal);
}

Result<Proposal> decode_proposal(ByteView bytes) {
  return decode_versioned<Proposal>(kProposalVersion, bytes);
}

bool admits_only_exporters(const Measure& measure) {
  const Admit* admit = std::get_if<Admit>(&measure);
  return admit != nullptr && std::ranges::none_of(admit->members, [](const Enrolment& member) {
           return member.bank.has_value();
         });
}

std::string describe(const Measure& measure, ledger::Format format) {
  const Overloaded words{
      [&](const Admit& admit) {
        if (const auto& all = admit.members; format >= ledger::Format::v3 &&
                                             all.size() > kMostNamed &&
                                             admits_only_exporters(measure)) {
          return fmt::format("Admit {} exporters, from {} to {}", all.size(), all.front().name,
                             all.back().name);
        }
        std::vector<std::string> members;
        members.reserve(admit.members.size());
        for (const Enrolment& member : admit.members) {
          members.push_back(fmt::format("{} {}", member.bank ? "bank" : "exporter", member.name));
        }
        return fmt::format("Admit {}", fmt::join(members, ", "));
      },
      [](const SetSuspended& set) {
        return (set.suspended ? "Suspend " : "Reinstate ") + set.member;
      },
      [](const SetFrozen& set) {
        return std::string(set.frozen ? "Freeze the pool" : "Reopen the pool");
      },
      [](const Raise& raise) {
        return fmt::format("Raise the capacity by {}, taken up by {}", to_string(raise.amount),
                           fmt::join(raise.takers, ", "));
      },
      [](const Deploy& deploy) { return "Deploy the contract " + deploy.relation; },
      [](const ledger::ValidatorChange& change) { return words_for(change); },
      [](const Lock& lock) { return "Lock " + lock.member; },
      [](const NewKey& change) {
        return fmt::format("Give {} a new key, {} the old key's consent", change.member.name,
                           change.consent ? "with" : "without");
      },
      [](const Retire& retire) {
        return fmt::format("Retire {}, {} its consent", retire.bank,
                           retire.consent ? "with" : "without");
      },
      [](const NewSum&) {
        return std::string("End the period, and start a new sum under the present banks' keys");
      },
      [](const NewFormat& next) {
        return fmt::format("Have the ledger use format {} once every validator can",
                           static_cast<int>(next.format));
      },
      [](const EndPeriod& end) {
        return "Allow the pool's total to be opened at " +
               (end.unix_time_ms == 0 ? "the seal of this act"
                                      : "the first seal from " + format_time(end.unix_time_ms));
      }};
  return std::visit(words, measure);
}

}  // namespace pledger::consortium
