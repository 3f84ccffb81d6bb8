// Writes true evidence of a fork into a folder.
#include "base/check.h"
#include "base/files.h"
#include "rivals_set.h"

int main(int argc, char** argv) {
  using namespace pledger;
  PLEDGER_CHECK(argc == 2);
  const ledger::SharedSet set = fuzz::set_of_one();
  const auto side = [&](uint8_t fork) {
    const ledger::SealHeader header{.number = 3, .previous = {{fork}}};
    const ledger::SealVote vote{.number = 3, .hash = hash_of(header)};
    const crypto::Signature signature = fuzz::only_signer().sign(hash_of(set->ledger(), vote));
    return ledger::CertifiedChain{{vote, {{0, signature}}}, {header}};
  };
  const ledger::Rivals rivals{2, side(1), side(2)};
  PLEDGER_CHECK(check_rivals(*set, rivals).has_value());
  const std::filesystem::path folder = argv[1];
  std::filesystem::create_directories(folder);
  PLEDGER_CHECK(write_file(folder / "fork", encode_rivals(rivals)).has_value());
}
