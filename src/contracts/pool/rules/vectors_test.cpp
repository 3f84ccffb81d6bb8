// Pinned values. If one changes, notes already on a ledger can no longer be found or spent.
#include <gmock/gmock.h>

#include "contracts/pool/rules/memo.h"
#include "contracts/pool/rules/relation.h"

namespace pledger::pool {
namespace {

notes::Seed seed(uint8_t first_byte) { return notes::Seed(Digest<notes::SeedTag>{{first_byte}}); }

notes::Member member(uint8_t id, const char* name, notes::Role role) {
  return {id, name, role, false, public_keys(viewing_key(spending_key(seed(id))))};
}

// A bank with a note of format 1, 10.00 of room in four pieces, grants 1.00 out of the last.
RequestWitness sample_grant(ledger::Format format = ledger::Format::v2) {
  const auto registry = notes::Registry::of({member(0, "bank", notes::Role::bank),
                                             member(1, "exporter", notes::Role::exporter)})
                            .value();
  const Terms terms{.sum_key = crypto::Point::generator_times(crypto::Scalar::of(7)).encode()};
  RequestWitness witness;
  witness.state =
      State::of(ledger::LedgerId{{1}}, terms, {1000}, std::make_shared<notes::Registry>(registry))
          .value();
  witness.key = spending_key(seed(0));
  witness.sender = registry.membership(0);
  witness.counterparty = registry.membership(1);
  witness.salt = {{2}};

  notes::Input input{.held = {{{}, {{Amount{1000}}, 4}, {{3}}, {{4}}}}, .position = 5, .index = 3};
  input.held.commitments[0] = commitment_of(witness.state->scope(), input.held.note);
  const ledger::TreeHash leaf = leaf_of(contract(), input.held);
  witness.plan = {{{6, ledger::root_from_path(leaf, input.position, input.path).value()}, format},
                  {input},
                  {{{Operation::grant, "G-1", {100}, 1}}},
                  {{{.room = {150}}}}};
  return witness;
}

TEST(Vectors, KeysAndRegistry) {
  const RequestWitness witness = sample_grant();
  EXPECT_EQ(
      export_seed(seed(0)),
      "pledger-seed-010000000000000000000000000000000000000000000000000000000000000000799df372");
  EXPECT_EQ(to_hex(witness.sender.member.keys.address),
            "73f2ffa1b645c489a8d937ea22d4239a10c3e968cf55e917301b78fb7e0be890");
  EXPECT_EQ(to_hex(witness.sender.member.keys.exchange),
            "331078f9e2582db72d8e3f6679dd45fa160cd4d19a5a64759d36ceae48c4f008");
  EXPECT_EQ(to_hex(witness.state->registry().root()),
            "cc5c74f8f1bea07be12adadf21c5dbae615bf91b36a9cee6229ab887f2568845");
}

TEST(Vectors, AGrant) {
  RequestWitness witness = sample_grant();
  EXPECT_EQ(to_hex(witness.assemble().value().statement.nullifiers.back()),
            "66dc2f8f7b8cd2b2eb57196aba2cfc6718a71c5a93a895af63aa197ccc4aa0d2");
  witness.dummy_seed = witness.salt;  // As releases 0.2 and 0.3 have it.
  const ledger::Statement statement = witness.assemble().value().statement;
  ASSERT_TRUE(witness.satisfies(ledger::LedgerId{{1}}, statement));
  // This is the nullifier that the piece had in format 1.
  EXPECT_EQ(to_hex(statement.nullifiers[0]),
            "6e137c277c94d57763f55aaff8fe2164b5a8be4400242458b639a0a4d9ba66e0");
  EXPECT_EQ(to_hex(statement.keys.front()), "0510f103411b1b02defb");
  EXPECT_EQ(to_hex(statement.notes[notes::kReceiverSlot]),
            "1ba641844951ce22722ffa449ed75d3fea4495f61c762ecb37401f122cbcb0b6");
  EXPECT_EQ(to_hex(encode(statement.delivery.own_tag, statement.delivery.peer_tag)),
            "53b079b2dafc3aab691e2f8ec2dbc1a4");
  EXPECT_EQ(to_hex(ledger::id_of(statement)),
            "4e68a173efa82aea5c8db635be748b884796b413254bf5aa1221895ffd5c5dc0");
  EXPECT_EQ(encoded_size(ledger::Transaction{statement}), 3200U);
}

TEST(Vectors, AGrantInFormat3) {
  RequestWitness witness = sample_grant(ledger::Format::v3);
  witness.plan.counters = {.own = 300, .peer = 5};
  const ledger::Statement statement = witness.assemble().value().statement;
  ASSERT_TRUE(witness.satisfies(ledger::LedgerId{{1}}, statement));
  // As in the earlier formats.
  EXPECT_EQ(to_hex(statement.nullifiers[0]),
            "6e137c277c94d57763f55aaff8fe2164b5a8be4400242458b639a0a4d9ba66e0");
  EXPECT_EQ(to_hex(statement.delivery.peer_tag), "8342a6c5fd155b1a");
  EXPECT_EQ(to_hex(ledger::leaf_of(statement)),
            "cb2f0e9daf7f7af444fc73f8f06de0e0dff2678ed3047fba4f7774ac6a75a862");
  EXPECT_EQ(to_hex(ledger::id_of(statement)),
            "c3588e790fc66292b103f54b59a556f4ce899a51f89079159b1d3f9281642f29");
  EXPECT_EQ(encoded_size(ledger::Transaction{statement}), 3200U);
}

TEST(Vectors, AGrantInFormat4) {
  RequestWitness witness = sample_grant(ledger::Format::v4);
  witness.plan.counters = {.own = 300, .peer = 5};
  witness.plan.keys = {{Series::refusal, 0, 300, 7}};
  const ledger::Statement statement = witness.assemble().value().statement;
  ASSERT_TRUE(witness.satisfies(ledger::LedgerId{{1}}, statement));
  EXPECT_EQ(to_hex(key_label(witness.plan.keys[0])), "ff03000000002c01000000000000");
  EXPECT_EQ(to_hex(ledger::id_of(statement)),
            "7e0e0bd0c2666d84e7c29d3df6789f136814185febcea1645654e503d58b8b03");
  EXPECT_EQ(encoded_size(ledger::Transaction{statement}), 3200U);
}

TEST(Vectors, ANewNotesNullifierAndARequestsKey) {
  const RequestWitness witness = sample_grant();
  const notes::ViewingKey key = viewing_key(witness.key);
  const notes::Scope& scope = witness.state->scope();
  EXPECT_EQ(to_hex(piece_nullifier(scope, key, {}, {5, 1})),
            "9f1c2cb90d035add00c95d2e9e9429493074244af6b5b507edb251057dbb6795");

  // Only a request's key is the same beside another request.
  const std::array labels{key_label(witness.plan.decisions[0].request), Bytes{1}};
  ledger::RequestKeys shared;
  std::ranges::set_intersection(request_keys(scope, key, {}, std::span(labels).first(1)),
                                request_keys(scope, key, {}, labels), std::back_inserter(shared));
  EXPECT_EQ(to_hex(encode(shared)), "01000000cf281cff9e6bfad21590");
}

TEST(Vectors, PackedRequests) {
  const std::vector<Decision> decisions{{{Operation::draw, "INV-20270001", {1'250'000}}},
                                        {{Operation::pay, "\u00c5-1", {1}, 7, 2}},
                                        {{Operation::stop, "S", {}, 7}, Outcome::rejected}};
  EXPECT_EQ(to_hex(pack_own_memo({.decisions = decisions}, ledger::Format::v3)),
            "0007008ca96b3712245d100445d0a54c8402688133");
  EXPECT_EQ(to_hex(encode(pack_message(ledger::Format::v3, decisions, notes::Role::bank))),
            "020000000401070000000404c3852d3101");
}

TEST(Vectors, TheTermsAndRecordsOfFormat1KeepTheirBytes) {
  const RequestWitness witness = sample_grant();
  Terms terms = witness.state->terms();
  EXPECT_EQ(encode_terms(terms), encode(uint64_t{0}, false, terms.sum_key));
  EXPECT_EQ(decode_terms(encode_terms(terms)).value(), terms);
  terms.sum_field = "outstanding/2";
  EXPECT_EQ(decode_terms(encode_terms(terms)).value(), terms);

  notes::Member member = witness.sender.member;
  EXPECT_EQ(encode_record(member),
            encode(uint32_t{0}, std::string("bank"), uint16_t{0}, member.keys));
  EXPECT_EQ(notes::decode_record(encode_record(member)).value(), member);
  member.earlier_keys.emplace_back();
  EXPECT_EQ(notes::decode_record(encode_record(member)).value(), member);
}

}  // namespace
}  // namespace pledger::pool
