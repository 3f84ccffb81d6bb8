// Pinned values. If one changes, notes already on a ledger can no longer be found or spent.
#include <gtest/gtest.h>

#include "contracts/pool/rules/relation.h"

namespace pledger::pool {
namespace {

notes::Seed seed(uint8_t first_byte) { return notes::Seed(Digest<notes::SeedTag>{{first_byte}}); }

notes::Member member(uint8_t id, const char* name, notes::Role role) {
  return {id, name, role, false, public_keys(viewing_key(spending_key(seed(id))))};
}

// A bank with 10.00 of room in four pieces grants 1.00 out of the last.
RequestWitness sample_grant() {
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

  notes::Input input{.held = {{0, {{Amount{1000}}, 4}, {{3}}, {{4}}}}, .position = 5, .index = 3};
  input.held.commitments[0] = commitment_of(witness.state->scope(), input.held.note);
  const ledger::TreeHash leaf = ledger::leaf_of(contract(), input.held.commitments);
  witness.plan = {{6, ledger::root_from_path(leaf, input.position, input.path).value()},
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
  const RequestWitness witness = sample_grant();
  const ledger::Statement statement = witness.assemble().value().statement;
  ASSERT_TRUE(witness.satisfies(ledger::LedgerId{{1}}, statement));
  EXPECT_EQ(to_hex(statement.nullifiers[0]),
            "8ec34c1eeb58dc46f8b6271f29f6d95689d1f2d62fd09d57430837117a55b989");
  EXPECT_EQ(to_hex(statement.nullifiers[1]),
            "6e137c277c94d57763f55aaff8fe2164b5a8be4400242458b639a0a4d9ba66e0");
  EXPECT_EQ(to_hex(statement.notes[notes::kReceiverSlot]),
            "200703faa171fcd4fb757ad688d2864546a05eb1b694682c5ff4eb4d4d861a0e");
  EXPECT_EQ(to_hex(encode(statement.delivery.own_tag, statement.delivery.peer_tag)),
            "53b079b2dafc3aab691e2f8ec2dbc1a4");
  EXPECT_EQ(to_hex(ledger::id_of(statement)),
            "85db8be547585d8575ad56f6b24f85c3b094a61579c3aa6eb46c90fafa8121c8");
  EXPECT_EQ(encoded_size(ledger::Transaction{statement}), 1480U);
}

}  // namespace
}  // namespace pledger::pool
