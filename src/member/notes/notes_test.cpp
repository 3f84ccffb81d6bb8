#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "crypto/random.h"
#include "notes/packing.h"
#include "notes/scanner.h"

namespace pledger::notes {
namespace {

ViewingKey key_of(MemberId id) {
  return viewing_key(spending_key(Seed(Digest<SeedTag>{{static_cast<uint8_t>(id)}})));
}

// Members 0 and 1 are banks.
std::vector<Member> members(MemberId count) {
  std::vector<Member> all;
  all.reserve(count);
  for (MemberId id = 0; id < count; ++id) {
    all.push_back({id, "m" + std::to_string(id), id < 2 ? Role::bank : Role::exporter, false,
                   public_keys(key_of(id))});
  }
  return all;
}

TEST(Registry, ProvesEachMemberAndNoOtherRecord) {
  const Registry registry = Registry::of(members(11)).value();
  for (const Member& member : registry.members()) {
    Membership membership = registry.membership(member.id);
    EXPECT_EQ(root_of(membership), registry.root());
    membership.member.suspended = true;
    EXPECT_NE(root_of(membership), registry.root());
  }
  EXPECT_EQ(registry.find("m7"), registry.find(address_of(key_of(7))));
  EXPECT_EQ(registry.find(11), nullptr);
}

TEST(Registry, GrowsAndChangesToWhatItWouldBeBuiltAs) {
  std::vector<Member> all = members(200);
  Registry grown;
  for (size_t from = 0, count = 1; from < all.size(); from += count++) {
    const Registry before = grown;
    std::vector<Member> changed(all.begin() + from,
                                all.begin() + std::min(all.size(), from + count));
    if (from > 0) {
      all[from / 2].locked = !all[from / 2].locked;
      changed.insert(changed.begin(), all[from / 2]);
    }
    grown = before.with(changed).value();
    const Registry built = Registry::of({all.begin(), all.begin() + changed.back().id + 1}).value();
    EXPECT_EQ(grown.root(), built.root());
    EXPECT_EQ(grown.locked_count(), built.locked_count());
    EXPECT_EQ(grown.members().changed_since(before.members()).size(), changed.size());
    EXPECT_EQ(root_of(grown.membership(from / 3)), grown.root());
  }
  all[7].name = all[150].name;
  EXPECT_FALSE(grown.with({all[7]}));
}

TEST(Registry, ProvesMembersOnBothSidesOfItsFirstDepth) {
  const auto numbered = [](MemberId id) {
    Member member{.id = id, .name = std::to_string(id), .role = Role::exporter};
    std::ranges::copy(encode(id), member.keys.address.bytes.begin());
    std::ranges::copy(encode(id), member.keys.exchange.bytes.begin());
    return member;
  };
  constexpr MemberId kFull = 1 << kFirstRegistryDepth;
  std::vector<Member> all;
  all.reserve(kFull);
  for (MemberId id = 0; id < kFull; ++id) all.push_back(numbered(id));
  const Registry grown = Registry::of(all)->with({numbered(kFull), numbered(kFull + 1)}).value();
  for (const MemberId id : {MemberId{0}, kFull - 1, kFull, kFull + 1}) {
    Membership membership = grown.membership(id);
    EXPECT_EQ(root_of(membership), grown.root());
    membership.path[kFirstRegistryDepth] = {};
    EXPECT_NE(root_of(membership), grown.root());
  }
}

TEST(Owner, KeepsItsBytesAndTellsAMillionMembersApart) {
  EXPECT_EQ(encode(Owner{65'535, 10}), encode(uint16_t{65'535}, uint16_t{10}));
  for (const Owner owner : {Owner{65'536, 0}, Owner{kMaxMembers - 1, kMaxKeyNumber}}) {
    EXPECT_EQ(decode<Owner>(encode(owner)).value(), owner);
  }
}

TEST(Registry, RefusesRepeatsAndUnfitNames) {
  for (const char* name : {"m0", "", "../m", "a/b", " m", "m\n"}) {
    std::vector<Member> all = members(3);
    all[2].name = name;
    EXPECT_FALSE(Registry::of(all)) << name;
  }
  std::vector<Member> all = members(3);
  all[2].keys.exchange = all[0].keys.exchange;
  EXPECT_FALSE(Registry::of(all));
}

TEST(Pieces, AddUpToTheirNote) {
  EXPECT_TRUE(rc::check([] {
    const auto amount = [] { return Amount{*rc::gen::inRange<int64_t>(0, kMaxAmount.cents)}; };
    const Content content{{amount(), amount(), Amount{3}},
                          *rc::gen::inRange<uint16_t>(1, kMaxPieces + 1)};
    Values sum{};
    for (uint16_t index = 0; index < content.count; ++index) {
      for (size_t i = 0; i < sum.size(); ++i) sum[i] += piece_values(content, index)[i];
    }
    RC_ASSERT(sum == content.values);
  }));
}

TEST(Packing, GivesBackAnyNumberAndTextInTheSizeThatItSays) {
  EXPECT_TRUE(rc::check([](uint64_t number, std::string text, bool is_narrow) {
    number >>= 1;
    text.resize(std::min(text.size(), kMaxPackedTextBytes));
    for (char& c : text) c = is_narrow ? static_cast<char>(' ' + (c & 63)) : c;
    Packer out;
    out.text(text);
    out.number(number);
    const Bytes bytes = out.take();
    RC_ASSERT(bytes.size() == packed_size(text) + packed_size(number));

    Unpacker whole(bytes);
    RC_ASSERT(whole.text() == text);
    RC_ASSERT(whole.number(number) == number);
    RC_ASSERT(whole.ok() && !whole.has_more());
    Unpacker cut_short(ByteView(bytes).first(*rc::gen::inRange<size_t>(0, bytes.size())));
    cut_short.text();
    cut_short.number(number);
    RC_ASSERT(!cut_short.ok());
  }));
}

TEST(Tags, AreAesOfTheSalt) {  // The example of FIPS 197, appendix C.1.
  const auto key = decode<Blob<16, TagKeyTag>>(*from_hex("000102030405060708090a0b0c0d0e0f"));
  const auto salt = decode<ledger::Salt>(*from_hex("00112233445566778899aabbccddeeff"));
  EXPECT_EQ(to_hex(tag_of(TagKey(*key), *salt)), "69c4e0d86a7b0430");
}

TEST(Tags, AreFoundInBatchesOfAnySize) {
  std::vector<TagKey> keys(7);
  for (TagKey& key : keys) key = TagKey(crypto::random<Blob<16, TagKeyTag>>());
  for (const size_t count : {0, 1, 2, 767, 768, 769, 2000}) {
    std::vector<ledger::Salt> salts(count);
    std::vector<ledger::Tag> tags(count);
    std::vector<TagHit> expected;
    for (size_t i = 0; i < count; ++i) {
      salts[i] = crypto::random<ledger::Salt>();
      tags[i] = tag_of(keys[i % keys.size()], salts[i]);
      if (i % 3 == 1) {
        tags[i].bytes[i % 8] ^= 1;
      } else {
        expected.push_back({i % keys.size(), i});
      }
    }
    std::vector<TagHit> hits = find_tags(keys, salts, tags);
    std::ranges::sort(hits, {}, &TagHit::row);
    EXPECT_EQ(hits, expected) << count;
  }
}

ledger::ScanRow row_between(MemberId sender, const Member& receiver) {
  const auto salt = crypto::random<ledger::Salt>();
  return {
      {},
      {salt, tag_of(Channel::own(key_of(sender)).tag_key(), salt),
       tag_of(Channel::to(key_of(sender), sender, receiver.id, receiver.keys)->tag_key(), salt)},
      ledger::Format::v2};
}

TEST(Scanner, FindsOwnRowsAndThoseOfMembersThatItHasMet) {
  const std::vector<Member> all = members(5);
  const std::vector rows{row_between(2, all[0]), row_between(0, all[2]), row_between(2, all[1]),
                         ledger::ScanRow{}, row_between(4, all[0])};
  Scanner scanner(key_of(0), 0);
  scanner.meet(Registry::of(members(4)).value());
  EXPECT_THAT(scanner.find(tags_of(2, rows)), testing::ElementsAre(Match{0, 2}, Match{1, 0}));
  scanner.meet(Registry::of(all).value());
  EXPECT_THAT(scanner.find(tags_of(2, rows)),
              testing::ElementsAre(Match{0, 2}, Match{1, 0}, Match{4, 4}));
}

TEST(Scanner, IsNotFooledByAnotherSpellingOfASendersKey) {
  std::vector<Member> all = members(4);
  all[3].keys.exchange = all[2].keys.exchange;
  all[3].keys.exchange.bytes.back() ^= 0x80;  // X25519 ignores this bit.
  Scanner scanner(key_of(0), 0);
  scanner.meet(Registry::of(all).value());
  EXPECT_THAT(scanner.find(tags_of(2, std::vector{row_between(2, all[0])})),
              testing::ElementsAre(Match{0, 2}));
}

}  // namespace
}  // namespace pledger::notes
