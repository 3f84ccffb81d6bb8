#include "discovery/joiner_addresses.h"

#include <gmock/gmock.h>

#include "crypto/hash.h"

namespace pledger::discovery {
namespace {

using ::testing::HasSubstr;

ledger::ValidatorInfo info_of(const std::string& name) {
  return {name, name, crypto::hash<crypto::SignerKey>("signer", name),
          crypto::hash<crypto::ExchangeKey>("envelope", name)};
}

// The founders are alder and birch, and cedar joined later.
std::string objection_to(const ledger::ValidatorChange& change) {
  ledger::WantedValidators wanted(
      {.validators = {info_of("alder"), info_of("birch")}, .verifiers = 1}, {});
  EXPECT_TRUE(wanted.apply({{{info_of("cedar"), "cedar.example:1", "[2001:db8::7]:2"}}}));
  EXPECT_TRUE(wanted.apply(change));
  const ConfiguredAddresses configured{{{"192.0.2.1", 1}, {"127.0.0.1", 1}}, {{"192.0.2.1", 2}}};
  const Result<> checked = check_joiner_addresses(change, wanted, configured);
  return checked ? "" : checked.error().message;
}

ledger::Joiner larch_at(const std::string& peer, const std::string& client = "larch.example:2") {
  return {info_of("larch"), peer, client};
}

TEST(JoinerAddresses, EachNamesOneMachineAndPort) {
  for (const char* address : {"0.0.0.0:1", "0:1", "[::]:1", "[0:0::0]:1", "[::ffff:0.0.0.0]:1",
                              "255.255.255.255:1", "224.0.0.1:1", "[ff02::1]:1", "larch:0"}) {
    EXPECT_THAT(objection_to({{larch_at(address)}}), HasSubstr("nobody can connect")) << address;
    EXPECT_THAT(objection_to({{larch_at("larch:1", address)}}), HasSubstr("nobody can connect"));
  }
}

TEST(JoinerAddresses, NoneIsThatOfAValidatorThatStaysHoweverItIsSpelled) {
  for (const auto& [address, holder] : {std::pair{"192.0.2.1:1", "alder"},
                                        {"[::ffff:192.0.2.1]:2", "alder"},
                                        {"localhost:1", "birch"},
                                        {"CEDAR.example.:1", "cedar"},
                                        {"[2001:DB8:0::7]:2", "cedar"}}) {
    EXPECT_THAT(objection_to({{larch_at(address)}}), HasSubstr(std::string("taken by ") + holder));
    EXPECT_EQ(objection_to({{larch_at(address)}, {holder}}), "");
  }
  EXPECT_EQ(objection_to({{larch_at("192.0.2.1:3", "cedar.example:2")}}), "");
}

TEST(JoinerAddresses, NoTwoInOneActAreTheSame) {
  EXPECT_THAT(objection_to({{larch_at("larch:1", "larch:1")}}), HasSubstr("taken by larch"));
  EXPECT_THAT(objection_to({{larch_at("larch:1"), {info_of("oak"), "oak:1", "larch:1"}}}),
              HasSubstr("taken by larch"));
}

}  // namespace
}  // namespace pledger::discovery
