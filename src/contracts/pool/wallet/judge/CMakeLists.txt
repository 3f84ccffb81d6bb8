pledger_part(wallet_judge ALONE limits.cpp
             DEPS pledger_pool absl::btree absl::flat_hash_map absl::flat_hash_set
                  absl::inlined_vector absl::int128)
