#include "sim/lying/tricks.h"

#include "sim/lying/blind_tricks.h"
#include "sim/lying/order_tricks.h"
#include "sim/lying/seal_tricks.h"

namespace pledger::sim {
namespace {

template <class Kind>
void draw(std::vector<std::unique_ptr<Trick>>& tricks, Liar& liar, std::string_view name,
          unsigned odds = 4) {
  if (!liar.world().dice.one_in(odds)) return;
  liar.world().trace("v{} {}", liar.self(), name);
  tricks.push_back(std::make_unique<Kind>(liar));
}

}  // namespace

std::vector<std::unique_ptr<Trick>> draw_tricks(Liar& liar) {
  std::vector<std::unique_ptr<Trick>> tricks;
  // These need coded history, so they do not count as its one trick.
  draw<ForgeNullifiers>(tricks, liar, "makes up nullifiers with the right sum", 2);
  draw<ForgeShards>(tricks, liar, "makes up blocks with the right checksums", 2);
  for (const size_t rare = tricks.size(); tricks.size() == rare;) {
    draw<Stall>(tricks, liar, "stalls", 20);
    draw<Equivocate>(tricks, liar, "gives followers different entries");
    draw<ForgeEntries>(tricks, liar, "forges entries");
    draw<Overclaim>(tricks, liar, "acknowledges and commits what is not saved");
    draw<RigElections>(tricks, liar, "rigs elections");
    draw<ForgeSeals>(tricks, liar, "makes up seals");
    draw<ForgeHistory>(tricks, liar, "makes up snapshots and shards");
    draw<SmuggleProofs>(tricks, liar, "smuggles bad proofs");
    draw<Garble>(tricks, liar, "garbles");
    draw<Babble>(tricks, liar, "babbles");
    draw<Exaggerate>(tricks, liar, "exaggerates", 8);
    draw<Withhold>(tricks, liar, "withholds");
  }
  if (!liar.world().dice.one_in(4)) tricks.push_back(std::make_unique<SignAnything>(liar));
  return tricks;
}

}  // namespace pledger::sim
