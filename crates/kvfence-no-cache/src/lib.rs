#![allow(unused)]
use kvfence_core::{identity::*,keys::*,ring::*,message::*};use std::sync::Arc;
pub struct Settings; impl Settings{pub fn resolve(_:Option<u64>,_:Option<std::path::PathBuf>)->std::io::Result<Option<Settings>>{Ok(None)}}
pub struct Name<'a>{pub namespace:&'a Namespace,pub key:&'a BlockKey,pub epoch:Epoch}
pub struct Insertion; impl Insertion{pub fn write(&mut self,_:&[u8]){} pub fn publish(self){}}
pub struct St{pub capacity_bytes:u64,pub block_bytes:u64}
pub struct HostCache; impl HostCache{pub fn open(_:Settings,_:&str,_:Option<&[String]>)->Arc<Self>{unreachable!()}
pub fn confirm(&self,_:Name,_:Option<&Commit>)->bool{false} pub fn read(&self,_:Name,_:CommitId,_:impl FnMut(&[u8])->bool)->bool{false}
pub fn discard(&self,_:Name){} pub fn begin_insert(&self,_:Name,_:&Commit)->Option<Insertion>{None} pub fn get_status(&self)->St{unreachable!()}
pub fn claim_rechecks(&self,_:impl Fn(&Epoch)->bool,_:usize)->Vec<(Namespace,Epoch,BlockKey)>{vec![]}}
