#include <gtest/gtest.h>

#include "ledger/sample.h"
#include "protocol/envelope.h"
#include "protocol/feed_signature.h"
#include "protocol/routes.h"

namespace pledger::protocol {
namespace {

TEST(Envelope, OpensOnlyForItsValidatorAndLedger) {
  const crypto::Key validator = crypto::random_key();
  const ledger::Record record = ledger::sample::transaction(1, {});
  EncryptedCall encrypted = encrypt_call({}, crypto::exchange_key(validator), record);
  EXPECT_EQ(std::get<ledger::Record>(open_call({}, validator, encrypted.envelope)->call.value()),
            record);
  EXPECT_FALSE(open_call({}, crypto::random_key(), encrypted.envelope));
  EXPECT_FALSE(open_call(crypto::hash<ledger::LedgerId>("other"), validator, encrypted.envelope));
  encrypted.envelope.back() ^= 1;
  EXPECT_FALSE(open_call({}, validator, encrypted.envelope));
}

TEST(Envelope, TransactionsWithLongAndShortTranscriptsHaveOneSize) {
  const crypto::ExchangeKey validator = crypto::exchange_key(crypto::random_key());
  ledger::Transaction transaction = ledger::sample::transaction(1, {});
  const size_t usual = encrypt_call({}, validator, transaction).envelope.size();
  transaction.statement.transcript = {ledger::Equals{"field", Bytes(500)}};
  EXPECT_EQ(encrypt_call({}, validator, transaction).envelope.size(), usual);
}

TEST(FeedSignature, CoversEverySealOfTheReplyAndOnlyAValidatorCanMakeIt) {
  ledger::sample::Chain chain;
  chain.submit(ledger::sample::transaction(1, chain.anchor()));
  chain.seal();
  const crypto::Signer validator(crypto::random_key());
  const ledger::ValidatorSet keys =
      *ledger::ValidatorSet::of_founders({.validators = {{}, {.signer = validator.key()}}});
  const ledger::SealHeader& last = chain.seals.back().header;
  std::array<ByteView, 2> files{chain.seals.front().files[0], chain.seals.back().files[0]};
  const std::string signature = sign_feed(1, validator, last);
  EXPECT_EQ(signer_of_feed(keys, files, signature), 1);
  EXPECT_FALSE(signer_of_feed(keys, files, ""));
  EXPECT_FALSE(signer_of_feed(keys, files, sign_feed(2, validator, last)));
  EXPECT_FALSE(
      signer_of_feed(keys, files, sign_feed(1, crypto::Signer(crypto::random_key()), last)));
  EXPECT_FALSE(signer_of_feed(keys, std::span(files).first(1), signature));

  ledger::Seal forged = ledger::read_seal(chain.seals.front().files).value();
  ++forged.header.unix_time_ms;
  const ledger::SealFiles forged_files = ledger::encode_seal(forged);
  files[0] = forged_files[0];
  EXPECT_FALSE(signer_of_feed(keys, files, signature));
}

TEST(Envelope, RepliesHaveOneSizeAndBelongToOneCall) {
  const crypto::Key validator = crypto::random_key();
  const EncryptedCall call = encrypt_call({}, crypto::exchange_key(validator), Confirm{});
  const crypto::Key key = open_call({}, validator, call.envelope)->reply_key;
  const Bytes judged = encrypt_reply(key, {Answer::judged, {ledger::Verdict::spent, 77}, 9});
  EXPECT_EQ(open_reply(call.reply_key, judged)->receipt.position, 77);
  EXPECT_EQ(encrypt_reply(key, {Answer::busy}).size(), judged.size());
  EXPECT_NE(encrypt_reply(key, {Answer::busy}), encrypt_reply(key, {Answer::busy}));
  EXPECT_FALSE(open_reply(encrypt_call({}, crypto::exchange_key(validator), {}).reply_key, judged));
}

TEST(Routes, ReadWhatTheyWriteAndNothingElse) {
  const FeedRange range{7, 16, ledger::Part::detail};
  EXPECT_EQ(feed_path(range), "/v1/seals/7/16/detail");
  EXPECT_EQ(parse_feed_path(feed_path(range)), range);
  const FeedRange certified{.first = 7, .is_header_only = true, .with_certificate = true};
  EXPECT_EQ(parse_feed_path(feed_path(certified)), certified);
  const FeedRange summary{.first = 7, .count = 9, .with_certificate = true, .is_summary = true};
  EXPECT_EQ(parse_feed_path(feed_path(summary)), summary);
  EXPECT_EQ(parse_call_path(call_path(59)), 59);
  for (const char* path :
       {"/v1/seals/0/1/scan", "/v1/seals/1/0/scan", "/v1/seals/1/1025/scan", "/v1/seals/-1/1/scan",
        "/v1/seals/1/1/x", "/v1/seals/1/1/scan/", "/v1/seals/certified", "/v1/seals/1/1/summary",
        "/v1/seals/1/1/detail/certified"}) {
    EXPECT_FALSE(parse_feed_path(path)) << path;
  }
  EXPECT_FALSE(parse_call_path("/v1/call/5x"));
}

TEST(Routes, FeedFilesSplitAgain) {
  Bytes body;
  append_feed_file(body, as_bytes("one"));
  append_feed_file(body, as_bytes("three"));
  EXPECT_EQ(as_text(split_feed_files(body)->at(1)), "three");
  body.pop_back();
  EXPECT_FALSE(split_feed_files(body));
}

}  // namespace
}  // namespace pledger::protocol
