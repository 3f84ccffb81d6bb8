#include "notes/tag.h"

#include <openssl/evp.h>

#include <memory>

#include "base/check.h"

namespace pledger::notes {
namespace {

using Block = ledger::Salt;

class BlockCipher {
 public:
  BlockCipher() {
    PLEDGER_CHECK(
        EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_ecb(), nullptr, nullptr, nullptr));
  }

  void encrypt(const TagKey& key, std::span<const Block> in, Block* out) {
    int written = 0;
    PLEDGER_CHECK(
        EVP_EncryptInit_ex2(context_.get(), nullptr, key.reveal().bytes.data(), nullptr, nullptr));
    PLEDGER_CHECK(EVP_EncryptUpdate(context_.get(), reinterpret_cast<uint8_t*>(out), &written,
                                    reinterpret_cast<const uint8_t*>(in.data()),
                                    static_cast<int>(in.size_bytes())));
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

// Choosing the cipher takes OpenSSL ten times as long as changing its key.
BlockCipher& cipher() {
  thread_local BlockCipher cipher;
  return cipher;
}

ledger::Tag shorten(const Block& block) {
  ledger::Tag tag;
  std::memcpy(tag.bytes.data(), block.bytes.data(), tag.kSize);
  return tag;
}

}  // namespace

ledger::Tag tag_of(const TagKey& key, const ledger::Salt& salt) {
  Block block;
  cipher().encrypt(key, {&salt, 1}, &block);
  return shorten(block);
}

std::vector<TagHit> find_tags(std::span<const TagKey> keys, std::span<const ledger::Salt> salts,
                              std::span<const ledger::Tag> tags) {
  PLEDGER_CHECK(salts.size() == tags.size());
  constexpr size_t kChunk = 768;  // Salts, blocks and tags then stay in the first-level cache.
  std::vector<TagHit> hits;
  std::vector<Block> blocks(std::min(kChunk, salts.size()));
  for (size_t start = 0; start < salts.size(); start += kChunk) {
    const auto chunk = salts.subspan(start, std::min(kChunk, salts.size() - start));
    for (size_t key = 0; key < keys.size(); ++key) {
      cipher().encrypt(keys[key], chunk, blocks.data());
      for (size_t i = 0; i < chunk.size(); ++i) {
        if (shorten(blocks[i]) == tags[start + i]) hits.push_back({key, start + i});
      }
    }
  }
  return hits;
}

}  // namespace pledger::notes
