#include "protocol/feed_signature.h"

#include "crypto/hash.h"

namespace pledger::protocol {
namespace {

constexpr uint8_t kFeedSignatureVersion = 1;

struct FeedSignature {
  uint32_t validator = 0;
  crypto::Signature signature;
};

// A seal's hash covers the ledger's id, through the chain.
auto message_of(const ledger::SealHash& seal) {
  return crypto::hash<Digest<struct FeedMessageTag>>("pledger.feed", seal);
}

std::optional<ledger::SealHash> end_of_chain(std::span<const ByteView> scan_files) {
  std::optional<ledger::SealHash> last;
  for (const ByteView file : scan_files) {
    const auto header = ledger::read_header(file);
    if (!header || (last && header->previous != *last)) return std::nullopt;
    last = ledger::hash_of(*header);
  }
  return last;
}

}  // namespace

std::string sign_feed(uint32_t validator, const crypto::Signer& signer,
                      const ledger::SealHeader& last) {
  const FeedSignature made{validator, signer.sign(message_of(ledger::hash_of(last)))};
  return to_hex(encode_versioned(kFeedSignatureVersion, made));
}

std::optional<uint32_t> signer_of_feed(const ledger::ValidatorSet& validators,
                                       std::span<const ByteView> scan_files,
                                       std::string_view signature) {
  const auto given =
      decode_versioned<FeedSignature>(kFeedSignatureVersion, from_hex(signature).value_or(Bytes{}));
  if (!given || !validators.is_member(given->validator)) return std::nullopt;
  const auto last = end_of_chain(scan_files);
  const bool holds = last && crypto::is_signed_by(validators.ever()[given->validator].info.signer,
                                                  message_of(*last), given->signature);
  return holds ? std::optional(given->validator) : std::nullopt;
}

}  // namespace pledger::protocol
