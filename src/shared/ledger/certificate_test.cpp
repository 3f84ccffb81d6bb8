#include "ledger/certificate.h"

#include <gmock/gmock.h>

#include <deque>

#include "crypto/random.h"
#include "ledger/validator_set.h"

namespace pledger::ledger {
namespace {

using ::testing::ElementsAre;

std::string code_of(const auto& result) { return result ? "" : std::string(result.error().code); }

// Headers 1 to `last`. Chains with different `times` part at seal 3.
std::vector<SealHeader> chain(SealNumber last, uint64_t times) {
  std::vector<SealHeader> headers{{.number = 1}};
  for (SealNumber number = 2; number <= last; ++number) {
    headers.push_back({.number = number,
                       .previous = hash_of(headers.back()),
                       .unix_time_ms = number < 3 ? 0 : times});
  }
  return headers;
}

class Certificates : public ::testing::Test {
 protected:
  Certificates() {
    Charter charter;
    while (charter.validators.size() < 4) charter.validators.push_back(newcomer().info);
    set_ = *ValidatorSet::of_founders(charter);
  }

  Joiner newcomer() { return {{.signer = signers_.emplace_back(crypto::random_key()).key()}}; }

  void update(const SetUpdate& update) {
    SignedUpdate made{update};
    for (const ValidatorId id : set_.voters()) {
      made.signatures.push_back({id, signers_[id].sign(hash_of(set_.ledger(), update))});
    }
    ASSERT_TRUE(set_.apply(made));
  }

  Certificate signed_by(const ValidatorIds& ids, const SealHeader& header = {.number = 7}) const {
    Certificate made{{electorate_of(set_), header.number, hash_of(header)}};
    for (const ValidatorId id : ids) {
      made.signatures.push_back({id, signers_[id].sign(hash_of(set_.ledger(), made.seal))});
    }
    return made;
  }

  std::deque<crypto::Signer> signers_;
  ValidatorSet set_;
};

TEST_F(Certificates, NeedAMajorityOfDistinctVoters) {
  update({0, {newcomer()}, {0, 1, 2, 3, 4}, {0, 1, 2, 3}});
  EXPECT_TRUE(check_certificate(set_, signed_by({0, 1, 3})));
  for (const ValidatorIds& ids : {ValidatorIds{}, {0, 1}, {0, 1, 1}, {1, 0, 1}, {0, 1, 4}}) {
    EXPECT_EQ(code_of(check_certificate(set_, signed_by(ids))), kBadCertificate);
  }
}

TEST_F(Certificates, FailWithAnyByteChanged) {
  const Bytes bytes = encode_certificate(signed_by({0, 1, 2}));
  EXPECT_TRUE(check_certificate(set_, decode_certificate(bytes).value()));
  for (size_t at = 0; at < bytes.size(); ++at) {
    Bytes changed = bytes;
    changed[at] ^= 1;
    const auto read = decode_certificate(changed);
    EXPECT_FALSE(read && check_past_certificate(set_, *read)) << at;
  }
}

TEST_F(Certificates, NameTheirVotersAcrossAChange) {
  const ValidatorSet founders = set_;
  const Certificate before = signed_by({0, 1, 2});
  update({0, {newcomer()}, {0, 1, 2, 3, 4}, {0, 1, 2, 3}});
  EXPECT_EQ(signed_by({0, 1, 2}), before);

  update({1, {}, {0, 1, 2, 3, 4}, {1, 2, 3, 4}});
  const Certificate after = signed_by({2, 3, 4});
  EXPECT_TRUE(check_certificate(set_, after));
  EXPECT_EQ(code_of(check_certificate(founders, after)), kLaterVoters);
  EXPECT_EQ(code_of(check_certificate(set_, before)), kEarlierVoters);
  EXPECT_TRUE(check_past_certificate(set_, before));
  EXPECT_EQ(code_of(check_certificate(set_, signed_by({0, 1, 2}))), kBadCertificate);
}

TEST_F(Certificates, RivalsForDifferentSealsNameThoseWhoSignedBoth) {
  const auto ours = chain(3, 100);
  const auto theirs = chain(5, 200);
  Rivals rivals{
      3, {signed_by({0, 1, 2}, ours.back()), ours}, {signed_by({1, 2, 3}, theirs.back()), theirs}};
  EXPECT_THAT(check_rivals(set_, decode_rivals(encode_rivals(rivals)).value()).value(),
              ElementsAre(1, 2));

  for (const SealNumber number : {2, 4}) {
    EXPECT_EQ(code_of(check_rivals(set_, {number, rivals.one, rivals.other})), "no_rivals");
  }
  rivals.other.certificate.signatures.pop_back();
  EXPECT_EQ(code_of(check_rivals(set_, rivals)), kBadCertificate);
}

TEST_F(Certificates, OfOneChainCannotBePassedOffAsRivals) {
  const auto ours = chain(5, 100);
  const Rivals framed{
      3, {signed_by({0, 1, 2}, ours[2])}, {signed_by({0, 1, 2}, ours.back()), chain(5, 200)}};
  EXPECT_EQ(code_of(check_rivals(set_, framed)), "no_rivals");
}

}  // namespace
}  // namespace pledger::ledger
