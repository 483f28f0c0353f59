//! The programs that the tests run, each as the module that `becalm_emit::library` wrote for it.

include!(concat!(env!("OUT_DIR"), "/programs.rs"));
