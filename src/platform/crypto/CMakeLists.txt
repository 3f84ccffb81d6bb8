find_path(DECAF_INCLUDE decaf/point_255.h PATH_SUFFIXES decaf REQUIRED)
find_library(DECAF decaf REQUIRED)
pledger_part(crypto ALONE hash.cpp
             DEPS pledger_base PkgConfig::sodium OpenSSL::Crypto ${DECAF})
target_include_directories(pledger_crypto SYSTEM PUBLIC ${DECAF_INCLUDE})
