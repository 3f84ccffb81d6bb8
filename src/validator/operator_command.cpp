#include "validator/operator_command.h"

#include "crypto/hash.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kVersion = 1;

struct SignedCount {
  order::NodeId count = 0;
  crypto::Signature signature;
};

auto message_of(const ledger::LedgerId& ledger, uint64_t challenge, order::NodeId count) {
  return crypto::hash<Digest<struct CommandTag>>("pledger.max-old-disks", ledger, challenge, count);
}

}  // namespace

net::HttpRequest lower_max_old_disks_request(const ledger::LedgerId& ledger,
                                             const crypto::Signer& validator, uint64_t challenge,
                                             order::NodeId count) {
  const SignedCount command{count, validator.sign(message_of(ledger, challenge, count))};
  return {
      .method = "POST", .target = kMaxOldDisksPath, .body = encode_versioned(kVersion, command)};
}

Result<order::NodeId> read_max_old_disks(const ledger::LedgerId& ledger,
                                         const crypto::SignerKey& validator, uint64_t challenge,
                                         ByteView body) {
  const auto command = decode_versioned<SignedCount>(kVersion, body);
  PLEDGER_TRY(command);
  if (!crypto::is_signed_by(validator, message_of(ledger, challenge, command->count),
                            command->signature)) {
    return fail("forbidden", "sign the current challenge with this validator's own key");
  }
  return command->count;
}

}  // namespace pledger::validator
