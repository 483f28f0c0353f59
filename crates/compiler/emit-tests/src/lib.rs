//! The programs that the tests run, each as the module that `becalm_emit::newest_library` wrote for it.

include!(concat!(env!("OUT_DIR"), "/programs.rs"));
